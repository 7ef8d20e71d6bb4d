# A late Spring future paused its container permanently

- **Found by:** an independent reviewer of [the fix for late futures](spring-late-future-failure-duplicates-records.md).
- **Showed:** 40 of 60 orders stayed undelivered after an outage, in 4 of 4 runs.
- **Cause:** the aborted attempt's future acknowledges before its predecessor's. The container no longer expects that offset, so its removal of the pending offsets fails.
- **Fix:** [a superseded call's acknowledgment has no effect](spring-stale-acknowledgment-commits-aborted-offset.md).
- **Rerun:** on Spring Kafka 3.3, 4.0 and 4.2, the previous starter stalled in 8 of 8 runs, and the fixed one in none of 8.
- **Test:** `ListenerErrorHandlerTest.continuesIfAnAbortedAttemptsFutureCompletesFirst`.
