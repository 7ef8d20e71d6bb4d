# A static member's restart kept a coordinator from loading

- **Found by:** an independent tester of the broker fixes.
- **Showed:** behind an open transaction, after a failover, no group of that offsets partition had a coordinator until the transaction ended.
- **Cause:** [dropping superseded writes](offsets-state-exhausts-heap.md) also dropped the one in which a member released a partition. Kafka's replay then refused that partition's next owner.
- **Fix:** only offsets and session checkpoints are dropped.
- **Cost:** rebalances behind an open transaction count toward the partition's limit until it ends.
- **Test:** `GroupLimitsTest.loadsAStaticMembersRestartBehindAnOpenTransaction`.
