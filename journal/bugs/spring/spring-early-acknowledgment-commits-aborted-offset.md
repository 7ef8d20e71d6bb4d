# A Spring acknowledgment before the abort commits the aborted record's offset (partly fixed)

- **Found by:** an independent reviewer of [the fix for late acknowledgments](spring-unsuperseded-acknowledgment-skips-record.md).
- **Showed:** a `@Transactional` record listener acknowledged in a container without transactions, with `AckMode.MANUAL` and the default error handler. Its commit aborted, and the application restarted during the outage. The order was lost in 3 of 3 runs, and also before that fix.
- **Cause:** Spring commits acknowledged offsets before it calls a seeking error handler, so the starter discards the acknowledgment too late.
- **Fix:** [the acknowledgment is deferred](spring-discard-drops-earlier-acknowledgments.md) until the call ends. That excludes `MANUAL_IMMEDIATE`, which must commit at once, `asyncAcks` and an advice chain.
- **Test:** `ListenerErrorHandlerTest.commitsNoOffsetThatWasAcknowledgedBeforeTheAbort` and `commitsNoEarlyAcknowledgmentWithRetryTopics`. `commitsNoEarlyAcknowledgmentWithManualImmediateAckMode` is expected to fail.

Release 0.4.0 [ends this](../../decisions/spring-listener-forms.md), and replaces the tests named here.
