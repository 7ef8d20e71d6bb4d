# `recover` took a restarted full follower for incomplete

- **Found by:** reading, as a limit of [the fix for full followers](full-follower-misses-deletion.md), and reproduced in the simulator.
- **Showed:** a full follower freed the chunks that its leader had deleted, and restarted after the majority had failed. `recover` listed it as incomplete, although it had every retained record.
  With five replicas and a second, older survivor, `recover` continued from that one. An acknowledged record was unreadable, and four deleted keys returned.
- **Cause:** the follower refuses the deletion's entry, and `Retention.leaderStartOffset` is only in memory. After a restart, its log looks like one that [has not received its chunks](../recovery/recover-prefers-incomplete-compacted-replica.md).
- **Fix:** the checkpoint that deletes the segments also stores that offset, in the replica's snapshot. This needs cluster version 3.
- **Tests:** in `CompactedRecoveryTest`, `listsARestartedFullFollowerAsComplete` and `prefersARestartedFullFollowerToAnOlderSurvivor`. `listsAFullFollowerAsComplete` and `prefersAFullFollowerToAnOlderSurvivor` omit the restart.
