# A Spring record with unwritable output did not reach its retry topic

- **Found by:** an independent reviewer of [the fix for late acknowledgments](spring-stale-acknowledgment-commits-aborted-offset.md), which caused it.
- **Showed:** a `@RetryableTopic` listener returned the future of an oversized send. The order was logged and skipped, without a dead letter, in 4 of 4 runs.
- **Cause:** every attempt rolls back, so every future's failure is ignored, including the last.
- **Fix:** when a rollback processor without a recoverer skips such a listener's record, it runs the error handler in a new transaction, which also commits the offset. If that fails, the record is redelivered.
- **Rejected:** reporting the last future's failure. Its handler runs after later records and without a transaction, so it would [repeat their commits](spring-failed-future-retry-topic-repeats-commits.md).
- **Rerun:** the reviewer's case passed once each on Spring Kafka 3.3.16, 4.0.0 and 4.2.0.
- **Test:** `ListenerErrorHandlerTest.sendsARecordWithUnwritableOutputToItsRetryTopic`, `redeliversARecordWhoseRetryTopicTransactionAborted`.
