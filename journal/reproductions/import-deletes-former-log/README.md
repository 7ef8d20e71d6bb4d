loss: `recover --import-node` ignores the former log of a replica that was catching up, and the node then deletes it

- **Promise:** docs/recovery.md, "Import an excluded broker": the import serves the records that the returned disk has. docs/compaction.md: a follower keeps its former log for a recovery.
- **Trigger:** a broker stops during the catch-up of a compacted partition, and is excluded from a recovery. Its disk returns, and is imported.
- **Cause:** `PartitionPlanner.importReplicas` gives the replica a new group id, but `former-group-<old id>-N` keeps its name. At the start, `StoredFormerLogs.loadLogs` deletes each former log whose group has no log. The import's plan does not say that the replica is incomplete. By the code, `LogEdit.Archive` (`suspect-group-*`) loses former logs in the same way; that was not run.
- **Expected:** 40,000 keys in `__recovered-1`, or at least a warning and the retained directory.
- **Observed:** 1,967 keys, and the former log of 78 MB, which was the last copy, is deleted.
- **Repeats:** 2 of 2 runs that hit the catch-up. `CONTROL=1` gets 40,000 keys. The script also exits with 0 if the catch-up ends before the kill, as it did with 20,000 keys.
