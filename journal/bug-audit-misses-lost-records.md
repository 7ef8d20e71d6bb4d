# The audit misses a partition that lost a whole transaction (open)

- **Found by:** the audit's developer.
- **Shows:** two brokers store an order and lose their disks, and `verdict recover` continues from the third. The key is committed and the topic is empty, but `verdict audit` exits with 0.
- **Cause:** the audit looks up each partition's writes and markers in the state log. A decision does not list its partitions, so the reverse lookup is impossible.
- **No fix was built.** Reporting each commit without any marker would be wrong: a commit can have no records, and retention deletes markers. It would also miss the loss of one partition among several.
  A fix needs the partitions and offsets of each commit in the state log, which is a new format, and could not cover earlier commits.
- **Test:** `OperationsIT.auditReportsACommitWhoseRecordsARecoveryLost`, expected to fail.
