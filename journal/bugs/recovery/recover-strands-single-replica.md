# After `recover`, a partition with one replica got no leader

**Found by** an independent tester of the operator's tools. `health` reported the intact partition as offline permanently.

**Cause.** The recovered leader epoch was below the replica's stored term, so it ignored its appointment, and no other candidate raised the epoch.

**Fix.** The recovery appoints above every stored term. See [the recovery of the metadata log](recover-empties-moved-partition.md), also for the cost.

**Test.** `MetadataRecoveryTest.appointsSingleReplicaAboveItsTerm`.
