# `txn list` blamed deferred transactions, and omitted partitions silently

- **Found by:** an independent tester of the operator's tools.
- **Showed:** a deferred transaction was "holding back" offset -1, ahead of the true blocker. While partitions had no quorum, the command printed "No open transactions." and exited with 0.
- **Cause:** the output ignored `OpenTransaction.DEFERRED`. A broker's answer did not say which partitions it covered, so a missing leader looked like an empty list. The limit of 10,000 entries was silent too.
- **Fix:** each broker names the partitions that it leads with a quorum, and counts all partitions, since ACLs hide some from the client. `OpenTransactionCalls` asks again for 3 s while any is missing.
  Then `VerdictAdmin.listOpenTransactions` and `txn latest` fail with `NO_QUORUM`. `txn list` prints what it has, and exits with 1. For a broker of an earlier release, the client relies on its metadata.
- **Cost:** a tagged field. In the JSON output, deferred positions move from `partitions` to `deferred_partitions`.
- **Tests:** `OpenTransactionReportTest`, `OpenTransactionTest.listDoesNotCoverAPartitionWithoutAQuorum`, `HiddenTopicsIT.latestTransactionAndListFailWhileAHiddenPartitionHasNoLeader`.
