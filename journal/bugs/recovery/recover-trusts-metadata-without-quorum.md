# `recover` trusts the placement of a metadata log without a quorum

- **Found by:** an independent reviewer of [the wait for current placements](recover-stale-metadata-overrides-moved-partition.md).
- **Showed:** one controller was empty, one was down, and the third had missed a move. No group had lost a majority. `recover` failed, but once the second controller started, the partition continued from an outdated replica. 0 of 1,000 acknowledged records remained, and the move's destination halted at every start.
- **Cause:** `isPlacementOutdated` is false while the metadata log does not count as lost, so `findMissingNodes` uses the outdated placement. The membership override stays in memory after the command fails.
- **Fix:** before it overrides a partition's membership, `recoverCluster` commits an empty `RecreatePartitions` and examines the cluster again.
- **Cost:** no partition is recovered while the metadata log cannot commit, or while an answering node runs an older release.
- **Test:** `LearnerRecoveryTest.keepsAMovedPartitionWhileTheMetadataLogHasNoQuorum`.
- **Since [offline recovery](../../decisions/offline-recovery.md):** fixed. The plan reads every controller that is not excluded (`LearnerRecoveryTest.keepsAMovedPartitionWhileTheMetadataLogHasNoQuorum`).
