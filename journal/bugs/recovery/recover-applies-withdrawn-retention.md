# `recover` deleted surviving records by an earlier retention

- **Found by:** reading, and an independent tester on real processes.
- **Showed:** in the simulator, a topic's retention was removed, or its compaction turned off, in the lost interval. After `recover`, its records were deleted.
- **Cause:** brokers applied the surviving settings as current. The command only warned.
- **Fix:** the entry that starts a metadata recovery turns off every topic's retention and compaction (`RetentionSuspension`). The command, its dry run and the leader's log list the former values. Rejected: asking the brokers for newer settings, which they keep only in memory.
- **Cost:** disks grow until the operator sets the values again. No format changes.
- **Test:** `MetadataRecoveryTest.deletesNothingByASettingThatWasReplaced`.
