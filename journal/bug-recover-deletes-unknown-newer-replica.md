# After `recover`, an unknown broker deleted a partition's newest replica (partly open)

- **Found by:** reading, as the limit of [an earlier fix](bug-recover-misses-unknown-broker.md).
- **Showed:** a partition moved to a broker that joined in the lost interval, while a former replica was down. The new broker was down during `recover`, and deleted its replica when it returned. The partition then had no leader for good, and `recover` listed nothing.
- **Cause:** the outdated replica made the group count as located. Its other voters had deleted their replicas, but ran with the same directories, so they did not count as lost.
- **Fix:** a partition whose surviving voters are no majority stays unlocated until it has a leader. If a broker returns with a newer log first, the partition continues there. Otherwise the next run of `recover` lists it, since a voter whose node holds another generation of the replica now counts as lost.
- **Cost:** the second run, if that broker is gone. Two unreleased messages carry the generations.
- **Open:** once the operator has let `recover` continue from the outdated replica, a returning broker still deletes its newer one. The first run does that too if the other voters' disks were lost. The two logs have then diverged under one group id, and storage cannot move a log to another id. That was not tried.
- **Test:** `MetadataRecoveryTest`: `keepsUnknownBrokersReplicaDespiteAnOutdatedSurvivor`, `secondRunContinuesFromTheOutdatedSurvivor`, and `keepsUnknownBrokersReplicaAfterTheOutdatedSurvivorContinued`, which is expected to fail.
