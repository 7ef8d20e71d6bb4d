# `recover` takes a restarted full follower for incomplete (partly fixed)

- **Found by:** reading, as a limit of [the fix for full followers](bug-full-follower-misses-deletion.md), and reproduced in the simulator.
- **Showed:** a full follower freed the chunks that its leader had deleted, and restarted after the majority had failed. `recover` listed it as incomplete, although it had every retained record.
  With five replicas and a second, older survivor, `recover` continued from that one. An acknowledged record was unreadable, and four deleted keys returned.
- **Cause:** the follower refuses the deletion's entry, and `Retention.leaderStartOffset` is only in memory. After a restart, its log looks like one that [has not received its chunks](bug-recover-prefers-incomplete-compacted-replica.md).
- **Fix:** `recover` archives no survivor that lacks only a prefix of its records. The false warning remains. To remove it, the follower would have to store that offset on its full disk before it deletes segments.
- **Tests:** in `CompactedRecoveryTest`, `listsARestartedFullFollowerAsComplete` is expected to fail, and `prefersARestartedFullFollowerToAnOlderSurvivor` fails without the fix. `listsAFullFollowerAsComplete` and `prefersAFullFollowerToAnOlderSurvivor` omit the restart, and pass.
  All four add space before the recovery. If the survivor is still full, `recover` fails with "Some groups have no leader after 60 s", with or without the restart.
