# A recovery during a follower's catch-up serves overwritten values (open)

- **Found by:** reading, as a limit of [the fix for full followers](bug-full-follower-resurrects-overwritten-values.md), and reproduced in the simulator.
- **Showed:** a follower had stored two values of a key. The leader compacted the first, and then deleted both. The follower received only that chunk before the other disks were lost. After `recover`, the key had its first value.
- **Cause:** a follower discards writes when it installs a snapshot, or when its disk is full and its leader has deleted them. It then receives an older chunk before the entry that deletes it. As the new leader, it serves that chunk, and replaces the missing range above it by an empty one.
- **Fix:** none yet. Deleting the chunks below a missing range [loses their other keys](bug-recover-prefers-incomplete-compacted-replica.md).
- **Tests:** in `CompactedRecoveryTest`, `servesNoOverwrittenValueFromAFollowerThatInstalledASnapshot` and `servesNoOverwrittenValueFromAFullFollowerDuringItsCatchUp` are expected to fail. `servesNoOverwrittenValueFromAFollowerAfterItsCatchUp` omits the interruption, and passes.
