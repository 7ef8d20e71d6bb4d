# A partition never served after its own broker returned between two runs of `recover`

- **Found by:** an independent reviewer of [an earlier fix](late-broker-blocks-partition-recovery.md).
- **Showed:** the recovery ended with an empty substitute for a broker. That broker returned with a partition's only replica, which never got a leader.
- **Cause:** a broker ignored the metadata of every unlocated replica with entries, also if the placement named that broker.
- **Fix:** it only refrains from deleting such a replica. The metadata leader clears the mark once the partition has a leader.
- **Cost:** none.
- **Test:** `MetadataRecoveryTest.continuesPartitionWhoseBrokerReturnsAfterAnEmptySubstitute`.
