# A restore soon after a restore with `recover` lowers the leader epochs (open)

- **Found by:** an independent reviewer of [the fix for two restores](second-restore-lowers-leader-epochs.md), in one run without a control.
- **Showed:** running Java 3.9 and librdkafka producers wrote to 1 of 3 partitions.
- **Cause:** the recovery adds 10,000 to epochs that the restore had raised to the clock's seconds. A restore within 10,000 s reaches only the clock.
- **Fix:** none was built.
- **Test:** `RestoredMetadataTest.secondRestoreRaisesEpochsAfterARecovery`, expected to fail.
