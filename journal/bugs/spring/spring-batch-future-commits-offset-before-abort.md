# A Spring batch's future committed its offset before the transaction aborted

- **Found by:** an independent reviewer of [the fix for late acknowledgments](spring-stale-acknowledgment-commits-aborted-offset.md).
- **Showed:** a future completed within 0.3 ms on another thread. A restart during an outage lost the order, in 4 of 4 runs.
- **Cause:** the container calls `processCommits` between `sendOffsetsToTransaction` and the transaction's end, and commits an acknowledgment from that interval through the consumer.
- **Fix:** a `BatchInterceptor` defers the call's acknowledgment from the listener's return until after the commit or rollback. A rollback supersedes it first.
- **Rerun:** the reviewer's case passed once each on Spring Kafka 3.3.16, 4.0.0 and 4.2.0.
- **Test:** `ListenerErrorHandlerTest.commitsNoOffsetForABatchFutureThatCompletesBeforeTheAbort`, `continuesAfterABatchFutureThatCompletesBeforeTheCommit`.
