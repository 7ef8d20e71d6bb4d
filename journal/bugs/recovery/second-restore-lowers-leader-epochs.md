# Restoring a newer backup after an older one lowered the leader epochs (partly fixed)

- **Found by:** an independent tester of the operator's tools.
- **Showed:** 65 s after `health` had passed, running Java 3.9 and librdkafka producers wrote to 1 of 3 partitions.
- **Cause:** a restore [skipped epochs and group ids](producer-ignores-restored-metadata.md) by its backup's age, which is lower for a newer backup.
- **Fix:** both also rise to at least the seconds since 2020.
- **Cost:** after a restore, leader epochs and new group ids exceed 200,000,000.
- **Open:** a restore must still skip 100,000 values, which tells a leader to log an offset gap. A backup from the 100,000 s after a restore therefore ends above the clock, and a restore of another backup can be lower.
  A faster clock would exhaust the 31 bits of Kafka's epochs.
- **Tests:** in `RestoredMetadataTest`, `restoreOfANewerBackupExceedsTheEpochsAndGroupIdsOfAnEarlierRestore`. `secondRestoreRaisesEpochsIfBothBackupsCloselyFollowARestore` is expected to fail.
