# `txn show` reported retained records as deleted

- **Found by:** an independent tester of the operator's tools.
- **Showed:** "no longer retained", 2 s after a stock producer's commit to a partition that had just received 600 MB.
- **Cause:** without a logged offset, the scan began 60 s before the commit, and answered `EXPIRED` after 512 MiB. It gave the same answer if the controller's clock
  was over 60 s ahead, if a replica's move had reset the segments' ages, and for corrupt data.
- **Fix:** `TransactionScanner` searches one segment at a time, in the order of their distance from two estimates: the segments' ages and the records' timestamps. The estimates decide only the order.
  `EXPIRED` now needs a proof: the logged offset is deleted, or no retained segment has the transaction. A search that stops earlier answers `LIMIT_EXCEEDED`, which is printed as "searched only in part".
- **Rejected:** a search without a limit would read a whole partition for each commit whose records are deleted. The sequences in the segments' heads allow a bisection only for Kafka's protocol V2.
- **Cost:** one more read of an entry. A search that finds nothing reads at least four segments.
- **Tests:** `TransactionScannerTest.findsRecordsWhateverTheControllersClock`. No test in the repository writes the 512 MiB after which a search gives up.
