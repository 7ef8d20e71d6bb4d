# A late Spring future's own failure repeats committed records (open)

- **Found by:** an independent reviewer of [the fix for late futures](bug-spring-late-future-failure-duplicates-records.md).
- **Showed:** 39 orders committed twice with Spring Kafka 4.2, in 2 of 2 runs.
- **Cause:** only a cluster failure of a redelivered record is ignored. Any other reaches the application's handler, which seeks back.
- **Fix:** none was built. The starter could ignore everything that a superseded delivery's future reports.
- **Test:** `ListenerErrorHandlerTest.ignoresAFuturesOwnFailureAfterItsRecordsRedelivery`, expected to fail.
