# With `manual_immediate`, a Spring future's offset is never committed

- **Found by:** an independent reviewer of [the fix for late acknowledgments](spring-stale-acknowledgment-commits-aborted-offset.md).
- **Showed:** after a clean restart, every order committed again, in 4 of 4 runs. It also occurs with `verdict.enabled=false`.
- **Cause:** in this mode, Spring adds no offset to the transaction. It sends the later acknowledgment to the producer of a transaction that has ended.
- **Fix:** none was built. Replacing the mode by `manual` was considered, but overrides the application's setting, and still [repeats records](spring-future-rewinds-committed-offset.md).
- **Test:** `ListenerErrorHandlerTest.commitsTheOffsetsOfLateFuturesWithManualImmediateAckMode`, expected to fail.

Release 0.4.0 [ends this](../../decisions/spring-listener-forms.md), and replaces the tests named here.
