# A recovery during a follower's catch-up serves overwritten values (partly fixed)

- **Found by:** reading, as a limit of [the fix for full followers](../storage/full-follower-resurrects-overwritten-values.md), and reproduced in the simulator.
- **Showed:** a follower had stored two values of a key. The leader compacted the first, and then deleted both. The follower received only that chunk before the other disks were lost. After `recover`, the key had its first value.
- **Cause:** a follower discards writes when it installs a snapshot, or when its disk is full and its leader has deleted them. It then receives an older chunk before the entry that deletes it. As the new leader, it serves that chunk, and replaces the missing range above it by an empty one.
- **Fix:** the follower [stores its leader's start offset](recover-prefers-incomplete-compacted-replica.md) with the snapshot, or when it frees its full disk. A leader that lacks a range after a recovery first deletes its chunks below that offset.
- **Open:** the same happens without a deletion, if the follower has the chunks of one pass but not those of the next. The earlier chunks then also hold the only copy of other keys, so deleting them loses records that survived.
  A fix has to keep the follower's former log until it has caught up, and merge the two.
- **Tests:** in `CompactedRecoveryTest`, `servesNoOverwrittenValueFromAFollowerThatInstalledASnapshot` and `servesNoOverwrittenValueFromAFullFollowerDuringItsCatchUp`. `servesNoOverwrittenValueFromTheChunkOfAnEarlierPass` is expected to fail.
