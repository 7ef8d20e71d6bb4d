# A Spring listener that returns a future stalls after an abort

- **Found by:** an independent reviewer of the Spring starter's fixes.
- **Showed:** after one aborted commit, the container delivered nothing more. No record was lost.
- **Cause:** by Spring's source, the container pauses until every record of its poll is acknowledged, and a rollback does not reset that.
- **Fix:** before the seek, `AsyncAcknowledgments` removes the redelivered records from that state, including the acknowledgment that their failed futures gave.
- **Cost:** it uses the container's private fields. With a Spring Kafka version that lacks them, it logs an error and the stall returns.
- **Test:** `ListenerErrorHandlerTest.redeliversToAListenerThatReturnsAFuture`, `commitsNoOffsetOfARolledBackFuture`, `redeliversToAListenerThatThrowsInsteadOfReturningAFuture`.
