# A broker that returned between two runs of `recover` left its partition without a leader

- **Found by:** an independent reviewer of the fixes of restores and recoveries.
- **Showed:** a partition had moved to a broker that no survivor knew. The first run ended before it recreated the partition, and the broker returned. The second run found nothing to recover, and the partition had no leader.
- **Cause:** [an earlier fix](recover-misses-unknown-broker.md) kept that replica, but placed it only if the metadata had no such partition. The second run saw a survivor, and so did not recreate it.
- **Fix:** the metadata leader also places a known partition on a returning replica, so it continues in its own topic. It asks the brokers again first if their answers are over 5 s old. A recreation marks the replaced group id as unlocated, so a replica that returns just before it is kept in `__recovered-N`.
- **Cost:** after any recreation, one request per broker start and metadata leader.
- **Test:** `MetadataRecoveryTest`: `continuesPartitionWhoseUnknownBrokerReturnsBetweenTwoRuns`, and `keepsReplicaThatReturnsJustBeforeItsRecreation` for the race that the fix would otherwise open.
