# A `@Transactional` listener skipped records during an outage

- **Found by:** an independent tester of the clients.
- **Showed:** on a container without a transaction manager, an order was skipped while two of three controllers were paused for 20 s.
- **Cause:** such a container calls no rollback processor. Its default error handler counted each refusal, and skipped the record after ten.
  A commit in doubt would also have been redelivered, because only commits with consumer offsets waited for their outcome.
- **Fix:** the starter wraps every container's error handler in a `VerdictErrorHandler`, which redelivers after the cluster's failures. Other systems' failures still count.
  Every commit on a listener's thread waits for its outcome.
- **Cost:** `getCommonErrorHandler` no longer returns the application's own object.
- **Test:** `ListenerErrorHandlerTest`, `SpringProducerTest.resolvesWithoutTimeoutOnlyOnAListenersThread`.
