# A late Spring future pauses its container permanently (open)

- **Found by:** an independent reviewer of [the fix for late futures](bug-spring-late-future-failure-duplicates-records.md).
- **Showed:** 40 of 60 orders stayed undelivered after an outage, in 4 of 4 runs.
- **Cause:** the aborted attempt's future acknowledges before its predecessor's. The container no longer expects that offset, so its removal of the pending offsets fails.
- **Fix:** none was built. The starter could ignore everything that a superseded delivery's future reports.
- **Test:** `ListenerErrorHandlerTest.continuesIfAnAbortedAttemptsFutureCompletesFirst`, expected to fail.
