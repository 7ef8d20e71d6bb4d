# A Spring batch's `manual_immediate` acknowledgment before an abort loses the batch

- **Found by:** an independent reviewer of [the fix for early acknowledgments](spring-early-acknowledgment-commits-aborted-offset.md).
- **Showed:** a `@Transactional` batch listener acknowledged, its commit aborted in an outage, and a restart skipped all its orders.
- **Cause:** as for a record listener, Spring commits the offsets before the transaction ends.
- **Fix:** none was built.
- **Test:** only the record listener's `ListenerErrorHandlerTest.commitsNoEarlyAcknowledgmentWithManualImmediateAckMode`, which is expected to fail.

Release 0.4.0 [ends this](../../decisions/spring-listener-forms.md), and replaces the tests named here.
