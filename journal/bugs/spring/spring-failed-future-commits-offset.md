# Spring commits the offset of a future whose own transaction aborted

- **Found by:** the starter's fixer.
- **Showed:** a listener returned the future of a worker's `executeInTransaction`, and an outage lost 39 of 60 orders.
- **Cause:** Spring acknowledges a failed future. Without retry topics, Spring Kafka 3.3 and 4.0 then only log it.
- **Attempt:** a callback that seeks to the first failed record lost no order, but [repeated later commits without a limit](spring-redelivery-repeats-commits-without-limit.md), and was reverted.
- **Open:** the acknowledgment precedes the callback, so stopping the container, a restart or a rebalance also skips the record. A transactional container commits the offset when the listener returns,
  and a batch listener has no callback.
- **Not tried:** withholding the failed future's [acknowledgment](spring-stale-acknowledgment-commits-aborted-offset.md) and calling the listener again for that record alone.
  That cannot help a transactional container, which is Spring Boot's default with a transaction id prefix.
- **Test:** `ListenerErrorHandlerTest.commitsNoOffsetOfAFutureWhoseOwnTransactionAborted`, `redeliversAFailedFutureWithoutRetryTopics` and `redeliversSeveralFailedFuturesWithoutRetryTopics`, expected to fail.
  The last has the setup that `redeliversFromTheFirstOfSeveralFailedFutures` had before the attempt was reverted.

Release 0.4.0 [ends this](../../decisions/spring-listener-forms.md), and replaces the tests named here.
