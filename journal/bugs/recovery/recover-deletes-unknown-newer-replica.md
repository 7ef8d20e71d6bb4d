# After `recover`, an unknown broker deleted a partition's newest replica

- **Found by:** reading, as the limit of [an earlier fix](recover-misses-unknown-broker.md).
- **Showed:** a partition moved to a broker that joined in the lost interval, while a former replica was down. The new broker was down during `recover`, and deleted its replica when it returned. The partition then had no leader for good, and `recover` listed nothing.
- **Cause:** the outdated replica made the group count as located. Its other voters had deleted their replicas, but ran with the same directories, so they did not count as lost.
- **Fix:** a partition whose surviving voters are no majority stays unlocated until it has a leader. If a broker returns with a newer log first, the partition continues there. Otherwise the next run of `recover` lists it, since a voter whose node holds another generation of the replica now counts as lost.
- **Second fix:** once `recover` has continued from the outdated replica, the two logs have diverged under one group id. A broker therefore moves an unplaced replica to `suspect-group-*` if its epoch shows that it missed a recovery or a restore (`LogArchive`).
  Rejected: keeping it in place, where a later reassignment would mix the logs; and serving it as `__recovered-N`, since running storage cannot move a log to another id.
- **Cost:** the second run, if that broker is gone. Two unreleased messages carry the generations. The directory occupies its space until the operator deletes it, and is not readable by consumers.
- **Review:** the changed test no longer asked for readable records, so `servesUnknownBrokersReplicaAfterTheOutdatedSurvivorContinued` was added as an expected failure.
- **Attempt:** a prototype imported the archive on the stopped broker: it linked the segments under a skipped group id, appended a membership with that broker alone, and rewrote the checkpoint. `ReplicaAdopter` then served all its records in the simulator.
  It was dropped unfinished. The test chose the id, and a broker cannot: another unknown broker may hold or choose the same one, which would mix two logs.
  A fix needs an id from the metadata leader, and an import into running storage that is checkpointed before the log's first WAL record and happens once despite a crash.
- **Test:** `MetadataRecoveryTest`: `keepsUnknownBrokersReplicaDespiteAnOutdatedSurvivor`, `secondRunContinuesFromTheOutdatedSurvivor`, and `keepsUnknownBrokersReplicaAfterTheOutdatedSurvivorContinued`, which now counts the records on disk instead of expecting an open replica.
  `NodeStorageTest.powerLossDuringArchivalLeavesTheLogOrItsArchive`.
- **Since [offline recovery](../../decisions/offline-recovery.md):** a plan refuses to omit a broker that any inspected node has met, unless the operator excludes it. An excluded broker halts and erases nothing.
- **Third fix:** `recover --import-node` includes such a broker in a further recovery, and its replicas become a topic `__recovered-N`. That removes both obstacles of the attempt:
  the plan chooses the group ids, and `LogEdit.Move` renames a log in closed storage by one checkpoint. The former id gets an empty log of a new generation, so the broker votes with no missing entry.
  Every replica is imported, because both histories may have used the same indexes and terms. The former expected failure now runs that step, since an excluded broker must still halt without it.
- **Its cost:** a second stop of the cluster, which aborts the open transactions. Only a node of release 0.5 can read such a plan.
- **Not covered:** a node that is also a controller is refused. `verdict log dump` reads its records.
- **Its tests:** that test, `importedBrokerRejoinsItsPartitionsAndKeepsItsRecordsAfterAPowerLoss` and `refusesToImportABrokerOfTheCurrentGeneration`.
