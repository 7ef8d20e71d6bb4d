# A Spring batch listener with a filtering interceptor stayed paused after an abort

- **Found by:** an independent reviewer of [the fix for late acknowledgments](spring-stale-acknowledgment-commits-aborted-offset.md), which caused it.
- **Showed:** after an outage, the container delivered nothing, in 4 of 4 runs.
- **Cause:** the container awaits the polled offsets, but the starter discarded only those from the first intercepted record. The aborted call's acknowledgment, now ignored, used to remove the rest.
- **Fix:** discarding a batch removes the pending offsets of all its partitions, as its acknowledgment would.
- **Rerun:** the reviewer's case passed once each on Spring Kafka 3.3.16, 4.0.0 and 4.2.0.
- **Test:** `ListenerErrorHandlerTest.redeliversAnAbortedBatchWhoseFirstRecordAnInterceptorRemoved`.
