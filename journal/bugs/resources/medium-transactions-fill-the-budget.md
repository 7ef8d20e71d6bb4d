# Transactions of medium width took the memory of new ones

- **Found by:** the developer, in the review of [the limit on wide transactions](wide-transactions-deadlock-all-commits.md).
- **Showed:** in the simulator, 30 transactions on 15 partitions each made a new one get `OVERLOADED`. The further batches of a single transaction did the same, also to a checkout.
- **Cause:** only a wide transaction's further partitions had a lower limit than new transactions. Every other write of an open transaction could fill `OPEN_TRANSACTIONS`, whereas checkouts were refused from 7/8.
- **Fix:** the limit falls as the width grows, and also applies to further batches (`TransactionAdmission`). The last sixteenth is only for writes that carry their commit, since those end without further memory.
- **Rejected on paper:** the highest limit for new transactions. They would displace the second write of every small transaction, and all would wait for their aborts.
- **Cost:** an open transaction's further batches stop at 13/16 or 15/16 of the budget instead of at its end.
- **Still open:** a broker cannot tell a new transaction from one that holds memory on another broker or event loop. Transactions that wait for each other in this way do so until their timeouts, although checkouts continue.
  Aborting every transaction that is refused for long would also abort those that hold nothing.
- **Tests:** in `PartitionMemoryTest`, `transactionsOfMediumWidthLeaveRoomForOthers`, `furtherBatchesOfAWideTransactionLeaveRoomForOthers` and `noOpenTransactionTakesTheMemoryOfTheCommitCalls`.
  `transactionsThatWaitForEachOthersBrokerAbortInsteadOfDeadlocking` is expected to fail.
