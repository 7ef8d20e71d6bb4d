# Isolated brokers that ran through a restore acknowledge writes (open)

- **Found by:** an independent reviewer of the fixes of restores and recoveries.
- **Shows:** the operator restores the cluster but does not stop the brokers that form a partition's majority, and they reach no restored node. They acknowledge writes outside transactions, which the restored cluster lacks. No transaction commits there, since that needs the controllers.
- **Cause:** [such a node halts](late-brokers-acknowledge-lost-writes.md) only when it reaches the restored controllers.
- **Not fixed:** those brokers receive exactly the same messages as during an outage of all controllers, so any rule that refuses these writes refuses them in that outage too. Partitions are meant to serve then (`KafkaRedirectionTest.leaderWithoutControllersKeepsServing`, `DeferralTest.writesContinueBehindTheTransactionWithoutControllers`). A lease from the controllers was considered, not built. It would stop every partition in each longer controller outage, and the restore would still lose the writes from before the lease expired.
- **Test:** `ConflictingHistoryTest.isolatedBrokersAcknowledgeWritesAfterARestoreUnlessTheyWereStopped`. It is a limit, since [an independent review](../../experiments/review-of-unfixable-issues.md) found no fix either.
