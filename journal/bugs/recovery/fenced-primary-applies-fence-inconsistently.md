# A fenced primary refused too little and too much

- **Found by:** an independent tester of the backups. The last three rows were found by reading.
- **Cause:** only the path of writes checked the fence, and it refused every write. A sealed shard refused every request that it could not confirm with its followers.
- **Fix:** every entry that adds or removes records now passes `PartitionLeader.appendChange`, which has the one check. The final cut waits until the last such entry is applied, so it also contains a deletion that was in flight at the fence.
- **Cost:** none before the fence.

| Showed | Now | Test in `FencedPrimaryTest` |
|---|---|---|
| DeleteRecords was acknowledged, and the standby undid it. | It is refused. | `refusesADeletionOfRecords` |
| Consumer groups got neither records nor an error, because their membership could not be stored. | Membership is stored. A change of offsets gets a retriable error, without closing the coordinator. | `formsGroupsButCommitsNoOffset` |
| Key handles that had been answered timed out. | A stored commit or closure is answered. Any other key is refused, because the standby may have committed it. | `answersTheKeyHandlesThatItHasDecided` |
| Retention and compaction continued, although after an unplanned promotion no other cluster has the last records. | Both stop. | `retentionDeletesNothing` |
| A native transaction that was open at the fence stayed open permanently. It blocked readers if it could not be deferred, and its consumer offsets stayed pending. | A sealed shard tells partitions of the abort that every standby logs. | `readersPassANativeTransactionThatWasOpenAtTheFence` |
| A cluster that never had a consumer group could not create its offsets topic, and answered `COORDINATOR_NOT_AVAILABLE`. | That creation is the one administrative change that passes the fence. | `namesACoordinatorForTheClustersFirstGroup` |

## What remains

A Kafka producer's open transaction still stops the primary's readers at its first record. After a planned promotion that is necessary: the standby [may commit it](planned-promotion-loses-flink-checkpoint.md),
and a reader that had passed it would skip its records there. After an unplanned promotion it could be aborted, but the fence does not say which kind it is. `verdict log dump` reads the later records.
`readersPassAStockTransactionThatAnUnplannedPromotionAborted` is expected to fail. No fix was built; one needs a flag in `FenceCluster` and `SetFenced`.
