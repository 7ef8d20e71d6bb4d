# A late Spring future committed an aborted record's offset

- **Found by:** an independent reviewer of [the fix for late futures](spring-late-future-failure-duplicates-records.md).
- **Showed:** a restart during an outage lost an order, in 3 of 4 runs on Boot 4.0.
- **Cause:** the aborted attempt's future acknowledges by offset, before any error handler runs. The transaction of another partition's record then commits that offset.
- **Fix:** `AttemptListeners` wraps a listener that returns a future or uses `asyncAcks`, and gives each call an `AttemptAcknowledgment`.
  Discarding a record's pending state disables the acknowledgments of its earlier calls. The fix adds no seek, unlike [the reverted ones](spring-redelivery-repeats-commits-without-limit.md).
- **Rejected:** replacing the listener in the container's private field. Spring Kafka 4.0 reads its class at each call, and would stop an observation twice.
- **Cost:** `getMessageListener` returns the wrapper. By Spring Kafka 4.0's source, the observation of a wrapped listener ends when its method returns.
- **Limit:** a retry-topic container that is created after the context's start needs `VerdictErrorHandler.installHandler`, as it does for its error handler.
- **Rerun:** Spring Kafka 3.3.16, 4.0.0 and 4.2.0, with 8 to 12 listeners each, while an output partition was offline for 40 s. After a restart during the outage, the previous starter
  had lost 2 orders in 8 of 8 runs of the batch listener, and 1 order in 2 runs of record listeners. The fixed one, on the same clusters, lost none.
- **Test:** `ListenerErrorHandlerTest.commitsNoOffsetForTheLateFutureOfAnAbortedAttempt`, `commitsNoOffsetForTheLateFutureOfAnAbortedBatch`, `commitsNoOffsetForALateFutureWith*`; `AttemptListenersTest`.
