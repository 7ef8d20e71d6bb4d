# An import neither delivered nor listed a transaction with a marker in another partition

- **Found by:** an independent tester of [the previous fix](import-plan-omits-undelivered-records.md).
- **Showed:** a transaction wrote to two brokers, and one failed before its marker. A recovery without that broker lost the commit. After the import, its record was neither delivered nor listed.
- **Cause:** the plan took any marker on a current node as proof that the imported partition would get the same outcome. But that partition asks the shard, which has lost the commit.
  An abort marker hid a record too, although the earlier recovery writes one for each commit that it loses.
- **Fix:** the plan appends a commit marker to the imported replica if any node has one, including an imported node. It lists every other open transaction.
- **Rejected:** settling the transaction in its shard. The shard usually has its majority at the import, so the plan does not edit its log.
- **Cost:** the plan also lists open transactions that had aborted before the failure. No format changes.
- **Test:** `MetadataRecoveryTest.deliversTheRecordsOfAnImportedBrokerWhoseCommitMarkerIsInAnotherPartition` and `listsTheRecordsOfAnImportedBrokerWhoseCommitTheEarlierRecoveryAborted`, and the script `import-drops-records-marked-elsewhere`.
