# A restore soon after a restore with `recover` lowers the leader epochs (open)

- **Found by:** an independent reviewer of [the fix for two restores](second-restore-lowers-leader-epochs.md), in one run without a control.
- **Showed:** running Java 3.9 and librdkafka producers wrote to 1 of 3 partitions.
- **Cause:** the recovery adds 10,000 to epochs that the restore had raised to the clock's seconds. A restore within 10,000 s reaches only the clock.
- **Fix:** none was built. An explicit signal for the offset gap would not suffice, because the released `AtMostOnceConsumer` recognizes a loss by a skip of 10,000 epochs. So each restore and each recovery in the lost history has added that many.
  A restore knows only its backup and the clock. To pass one such loss a minute, it would have to skip 10,000 epochs for each minute of the backup's age, which exhausts Kafka's 31 bits for a backup of five months.
- **Test:** `RestoredMetadataTest.secondRestoreRaisesEpochsAfterARecovery`, expected to fail.
