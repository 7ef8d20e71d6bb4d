# `recover` misses a broker that no survivor knows (open)

- **Found by:** reading, as the limit of [an earlier fix](bug-recover-empties-moved-partition.md).
- **Showed:** in the simulator, a broker joined in the lost interval, got a partition's only replica, and was down during `recover`. It deleted that replica when it returned.
- **Cause:** nothing that survives names the broker. Afterwards its group id is below the next one and has no partition, which is also how a deleted topic looks.
- **Not fixed.** Keeping such replicas needs metadata that records the skipped group ids, and a second recovery to give them a topic. Without the skip, a new topic would serve those records. Starting every surviving node first, as the manual says, avoids it.
- **Test:** `MetadataRecoveryTest.keepsReplicasOfABrokerThatNoSurvivorKnows`, expected to fail.
