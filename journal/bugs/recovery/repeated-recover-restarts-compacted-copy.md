# Each repetition of `recover` discarded the copy of a full survivor

- **Found by:** an independent reviewer of [the fix for full survivors](recover-fails-with-full-survivor.md).
- **Showed:** a compacted partition whose copy took 95 s failed three consecutive commands. Each archived the partial copies.
- **Cause:** a learner that was copying the survivor counted as an incomplete survivor, which its own source superseded.
- **Fix:** none. Keeping a lagging learner [lost records](recover-keeps-incomplete-learner.md), and was undone. The copy continues without the command, so a repetition after the copy succeeds.
- **Test:** `LearnerRecoveryTest.repeatedRecoveryKeepsThePartialCopyOfAFullSurvivor`, expected to fail.
- **Since [offline recovery](../../decisions/offline-recovery.md):** fixed. The only voter is a majority, so a repetition changes nothing.
