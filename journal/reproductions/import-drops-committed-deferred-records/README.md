wrong answer

# An import drops the records of a committed transaction that was deferred

- **Promise:** docs/recovery.md, Import an excluded broker: "If some partition has the commit marker of such a transaction, the topic delivers it instead." CHANGELOG.md: "An import delivers a broker's open transaction if some partition has its commit marker, and lists the others."
- **Trigger:** a broker fails while a slow transaction (2 s between flush and commit) is deferred on it, and the transaction commits. A recovery excludes the broker, and `verdict recover --import-node` imports its disk later. No controller loses anything.
- **Cause:** `PartitionPlanner.importReplicas` reuses `listRecoveryEntries`, which appends an abort marker for every id in `deferredIds`. That prevents a duplicate in a partition that continues, but `__recovered-N` is a new topic without earlier readers. Commit e97a5d90 looks for commit markers only for `openIds`, which exclude the deferred ones, and `InspectedCluster.listUnsettledIds` does not search for them.
- **Expected:** `__recovered-1` delivers `slow-order`. Its handle resolves as `COMMITTED`, the topic `audit` delivers its other record, and the imported disk has the only copy.
- **Observed:** `__recovered-1` has only `other-order`. The loss is not silent: the plan has a line "Dropped" with the handle. But that line has no record keys, and names the new group id (260), while the plan names the partition by its former one (256).
- **Repeats:** 2 of 2. `CONTROL=1` turns deferrals off, and the record is delivered.
