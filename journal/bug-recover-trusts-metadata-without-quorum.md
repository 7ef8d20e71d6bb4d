# `recover` trusts the placement of a metadata log without a quorum (open)

- **Found by:** an independent reviewer of [the wait for current placements](bug-recover-stale-metadata-overrides-moved-partition.md).
- **Showed:** one controller was empty, one was down, and the third had missed a move. No group had lost a majority. `recover` failed, but once the second controller started, the partition continued from an outdated replica. 0 of 1,000 acknowledged records remained, and the move's destination halted at every start.
- **Cause:** `isPlacementOutdated` is false while the metadata log does not count as lost, so `findMissingNodes` uses the outdated placement. The membership override stays in memory after the command fails.
- **Idea:** override no partition's membership until a metadata leader with a quorum has confirmed the placement.
- **Test:** `LearnerRecoveryTest.keepsAMovedPartitionWhileTheMetadataLogHasNoQuorum`, expected to fail.
