# A controller's clone made the original cluster declare a loss

- **Found by:** an independent tester of rollback detection.
- **Showed:** after a restart on intact disks, handles and new keys got `OUTCOME_LOST`.
- **Cause:** a broker told its clients the run of any controller that connected, and the original lacks a clone's run.
- **Fix:** it publishes only the runs that it reached at the configured addresses.
- **Cost:** none.
- **Test:** `ConflictingHistoryTest.runOfAClonedControllerIsNotPublished`.
