# Discarding an aborted Spring record's acknowledgment drops earlier ones (partly fixed)

- **Found by:** an independent reviewer of [the fix for late acknowledgments](spring-unsuperseded-acknowledgment-skips-record.md).
- **Showed:** a container without transactions had `AckMode.MANUAL` and `seekAfterError=false`. Two orders of a poll committed, and the third aborted. After a graceful restart, the first two committed again, in 4 of 4 runs. It is a regression of that fix.
- **Cause:** the container stores only a partition's highest acknowledged offset. `AsyncAcknowledgments.discardOffsets` removes that entry, which also represents the earlier records.
- **Fix:** `AttemptListeners.invokeRecordListener` defers the acknowledgment until the call ends, and drops it after a cluster failure. The bug remains with an advice chain and, according to the source, with `asyncAcks`. A revert would lose the third order.
- **Test:** `ListenerErrorHandlerTest.commitsTheAcknowledgmentBeforeAnAbortedRecord`. `commitsTheAcknowledgmentBeforeAnAbortWithAnAdviceChain` is expected to fail.

Release 0.4.0 [ends this](../../decisions/spring-listener-forms.md), and replaces the tests named here.
