loss: a recovered follower ignores and deletes its former log if the topic's policy has returned to `delete`

- **Promise:** docs/recovery.md: the replica "completes its log from its former log, and loses only the records that it never had".
- **Trigger:** a follower misses a topic's first compaction pass, and the policy then returns to `delete`. The follower installs a snapshot. The other two disks are lost before it gets a chunk, and `verdict recover` runs. This combination is rare.
- **Cause, from the code:** `PartitionCleaner.runMaintenance` returns if the topic is not compacted and has no chunks, without checking `needsFormerLogs`. `getDeletedEndOffset` then treats the missing range as deleted by retention, so `logDeletedSegments` advances the start offset, and the former log is deleted.
- **Expected:** 40,000 keys.
- **Observed:** no key, a healthy cluster, and no former log.
- **Repeats:** 2 of 2. `CONTROL=1` gets 40,000 keys.
