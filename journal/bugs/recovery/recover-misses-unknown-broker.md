# `recover` misses a broker that no survivor knows

- **Found by:** reading, as the limit of [an earlier fix](recover-empties-moved-partition.md).
- **Showed:** in the simulator, a broker joined in the lost interval, got a partition's only replica, and was down during `recover`. It deleted that replica when it returned.
- **Cause:** nothing that survives names the broker. Afterwards its group id is below the next one and has no partition, which is also how a deleted topic looks.
- **Fix:** the recovery logs the group ids for which it found no replica: the skipped ones, and those of known partitions without a survivor, which may have moved
  (`SetUnlocatedGroups`). A broker never deletes such a replica if it has entries. The metadata leader asks each run of a broker for its replicas, and adds them to a new
  topic `__recovered-N` once all their members have answered (`ReplicaAdopter`). Rejected: a second `recover`, since nothing would tell the operator to run it.
- **Cost:** a metadata change of cluster version 3, so the bug remains with a lower `cluster.version.max`. After a recovery, one request per broker start and metadata leader.
- **[Limit](recover-deletes-unknown-newer-replica.md):** if a moved partition continues from a known broker's outdated replica, the unknown broker's replica is only kept on disk.
- **Test:** `MetadataRecoveryTest.keepsReplicasOfABrokerThatNoSurvivorKnows`.
