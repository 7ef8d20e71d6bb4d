# After `recover`, an unknown broker deletes a partition's newest replica (open)

- **Found by:** reading, as the limit of [an earlier fix](bug-recover-misses-unknown-broker.md).
- **Showed:** in the simulator, a partition moved to a broker that joined in the lost interval, while a former replica was down. The new broker was down during `recover`, and deleted its replica when it returned.
- **Cause:** the outdated replica makes the group count as located, and the recovered placement omits the unknown broker.
- **Not fixed,** and no fix was tried. The two logs may have diverged under one group id, so the returning replica needs another id or must be set aside. Starting every surviving node first, as the manual says, avoids it.
- **Test:** `MetadataRecoveryTest.keepsUnknownBrokersReplicaDespiteAnOutdatedSurvivor`, expected to fail.
