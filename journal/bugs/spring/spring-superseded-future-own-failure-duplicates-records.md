# A late Spring future's own failure repeated committed records

- **Found by:** an independent reviewer of [the fix for late futures](spring-late-future-failure-duplicates-records.md).
- **Showed:** 39 orders committed twice with Spring Kafka 4.2, in 2 of 2 runs.
- **Cause:** only a cluster failure of a redelivered record was ignored. Any other reached the application's handler, which seeks back.
- **Fix:** `VerdictErrorHandler` ignores every failure of a superseded delivery's future. The redelivery has a future of its own.
- **Rerun:** with retry topics on Spring Kafka 3.3, 4.0 and 4.2, the previous starter had 48 to 309 duplicates in 8 of 8 runs, and the fixed one none in 8.
- **Test:** `ListenerErrorHandlerTest.ignoresAFuturesOwnFailureAfterItsRecordsRedelivery`.
