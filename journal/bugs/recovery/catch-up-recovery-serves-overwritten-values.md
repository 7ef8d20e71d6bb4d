# A recovery during a follower's catch-up serves overwritten values

- **Found by:** reading, as a limit of [the fix for full followers](../storage/full-follower-resurrects-overwritten-values.md), and reproduced in the simulator.
- **Showed:** a follower had stored two values of a key. The leader compacted the first, and then deleted both. The follower received only that chunk before the other disks were lost. After `recover`, the key had its first value.
- **Cause:** a follower discards writes when it installs a snapshot, or when its disk is full and its leader has deleted them. It then receives an older chunk before the entry that deletes it. As the new leader, it serves that chunk, and replaces the missing range above it by an empty one.
- **Fix:** the follower [stores its leader's start offset](recover-prefers-incomplete-compacted-replica.md) with the snapshot, or when it frees its full disk. A leader that lacks a range after a recovery first deletes its chunks below that offset.
- **Second case:** the same happened without a deletion, if the follower had the chunks of one pass but not those of the next. The leader retains both passes while `min.compaction.lag.ms` keeps the writes around them.
- **Second fix:** each chunk names the offset up to which its pass indexed the keys, and a follower stores with a snapshot the end of the records that it discards for it. A recovered leader serves no chunk whose pass ended below that offset, and replaces it by an empty one. Both are tagged fields, so this needs cluster version 4.
- **Its cost:** the other keys of such a chunk are lost too, as they would be had the follower stopped one entry earlier. The plan lists the partition as incomplete in both cases. A chunk stays if the follower had nothing newer, as after a long outage or with an empty disk, which are the usual reasons for a snapshot.
- **Options that were not built:**
  - Dropping every chunk whose pass ended before the missing range needs one field less, but would discard a whole table that a rebuilt follower had already copied.
  - Reverting to the former log discards the writes that followed the snapshot, so it serves overwritten values too.
  - Merging the former log into the missing range would lose nothing. It needs a second log per catching-up replica, with its disk space, and a reader of its aborted and deferred batches.
- **Third case:** the keys that the follower had before its snapshot were still lost: one of four survived.
- **First attempt at the merge:** a prototype wrote a `LogArchive` of the former log at each installation. The test replayed that archive, and gave its committed batches to the recovered leader, which put them into the chunk for the missing range.
  That served all four keys, and the tests against overwritten values still passed. With the archive alone, `FullDiskTest` and `CompactionTest` passed too.
  It failed when the follower needed a second snapshot during its catch-up: the incomplete log replaced the archive, and three of four keys were lost again.
  It was dropped unfinished, and does not show that a fix is impossible. These parts were not built:
  - Each snapshot needs its own archive. The first alone lacks the overwrites that the follower stored between the snapshots.
  - A transaction that is undecided at the end of the former log may have committed. Omitting it returns its keys to older values, and its outcome may have expired.
  - The leader must read the archive in chunks, and continue after a crash. The archive must be deleted after the catch-up, or with its replica.
  - Until then it doubles the replica's disk space, so a full follower must give it up, and would still lose keys.
- **Third fix:** from cluster version 5 on, a follower links its log into `former-group-*` before each snapshot (`StoredFormerLogs`). A recovered leader fills each missing or outdated range from the newest former log that has it (`LostRangeReader`), one chunk at a time, so the log itself records the progress.
  Three further rules turned out to be necessary:
  - The filled chunks can hold a value and its tombstone. A pass indexed only the dirty records, so it would have dropped the tombstone and kept the value. It now indexes from the first chunk that no pass has covered.
  - The survivor exports no snapshot until it has filled all ranges. Another replica could otherwise take over, and replace them by empty chunks.
  - A survivor without any chunk must not treat the range as deleted by retention.
- **Its limits:** a transaction without a marker in the former log is omitted, like the other records that the recovery loses. A follower whose disk is full deletes its former logs if a live leader has the records, because the catch-up needs that space.
  `keepsTheKeysOfASurvivorWhoseDiskFilledDuringItsCatchUp` is expected to fail.
- **Its cost:** a catching-up follower holds its former log too, and syncs that log's segments once before the snapshot. After such a recovery the partition has one replica, and its readers wait, until the ranges are filled. That waits for space on a full disk.
- **Tests of the merge:** `keepsTheKeysThatTheOnlySurvivorHadBeforeItsCatchUp` and the four tests after it, and [a script](../../reproductions/catch-up-recovery-loses-keys/README.md).
- **Tests:** in `CompactedRecoveryTest`, `servesNoOverwrittenValueFromAFollowerThatInstalledASnapshot`, `servesNoOverwrittenValueFromAFullFollowerDuringItsCatchUp`, `servesNoOverwrittenValueFromTheChunkOfAnEarlierPass`, `servesNoChunkOfAnEarlierPassDirectlyAfterTheRecovery` and `keepsTheChunkOfAnEarlierPassIfTheSurvivorDiscardedNoLaterRecord`.
