# A late Spring future commits an aborted record's offset (open)

- **Found by:** an independent reviewer of [the fix for late futures](bug-spring-late-future-failure-duplicates-records.md).
- **Showed:** a restart during an outage lost an order, in 3 of 4 runs on Boot 4.0.
- **Cause:** the aborted attempt's future acknowledges by offset, before any error handler runs. The transaction of another partition's record then commits that offset.
- **Fix:** none was built. The starter could ignore everything that a superseded delivery's future reports.
- **Test:** `ListenerErrorHandlerTest.commitsNoOffsetForTheLateFutureOfAnAbortedAttempt`, expected to fail.
