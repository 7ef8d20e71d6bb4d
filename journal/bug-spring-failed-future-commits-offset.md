# Spring commits the offset of a future whose own transaction aborted (partly open)

- **Found by:** the starter's fixer.
- **Showed:** a listener returned the future of a worker's `executeInTransaction`, and an outage lost 39 of 60 orders.
- **Cause:** Spring acknowledges a failed future. Without retry topics, Spring Kafka 3.3 and 4.0 then only log it.
- **Fix:** a container without transactions seeks back to the first record whose future failed because of the cluster. No order is lost.
- **Cost:** later records whose futures succeeded are repeated: 36 in one of two runs.
- **Open:** the acknowledgment precedes the callback, so a restart or a rebalance before the redelivery skips the record. A transactional container commits the offset when the listener returns,
  and a batch listener has no callback.
- **Test:** `ListenerErrorHandlerTest.redeliversFromTheFirstOfSeveralFailedFutures`. `commitsNoOffsetOfAFutureWhoseOwnTransactionAborted` is expected to fail.
