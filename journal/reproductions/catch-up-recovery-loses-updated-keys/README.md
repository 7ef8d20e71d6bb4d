loss: a recovery during a compacted follower's catch-up loses keys that its former log has, if the follower missed their update

- **Promise:** docs/recovery.md: the replica "completes its log from its former log, and loses only the records that it never had". Keys of any age may be lost only after an empty start, a full disk, or below cluster version 5.
- **Trigger:** a follower has 40,000 keys, and is down while each is updated and compacted. It installs a snapshot and gets the first chunks. The other two disks are lost, and `verdict recover` runs.
- **Cause:** the first chunk of the new pass covers the offsets from 0 to beyond the former log's end, and omits the old values because later offsets overwrote them. The survivor has only the first of those later chunks. `PartitionCleaner.skipLostRange` fills only missing or outdated ranges, so it takes nothing from the former log for the range of a received chunk, although that chunk's `indexedEndOffset` lies beyond the surviving records. `deleteFormerLogsIfComplete` then deletes the only copy.
- **Expected:** each key has its old or its new value.
- **Observed:** up to 95% of the keys are missing. The missing keys have no record at all, as if they had been deleted, and no `former-group-*` remains.
- **Repeats:** 2 of 2 runs that hit the catch-up: 1,961 and 28,241 of 40,000 keys remained. `CONTROL=1` gets 40,000.
