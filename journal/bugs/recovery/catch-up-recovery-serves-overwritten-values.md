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
- **Tests:** in `CompactedRecoveryTest`, `servesNoOverwrittenValueFromAFollowerThatInstalledASnapshot`, `servesNoOverwrittenValueFromAFullFollowerDuringItsCatchUp`, `servesNoOverwrittenValueFromTheChunkOfAnEarlierPass`, `servesNoChunkOfAnEarlierPassDirectlyAfterTheRecovery` and `keepsTheChunkOfAnEarlierPassIfTheSurvivorDiscardedNoLaterRecord`.
