# A failed Spring future with retry topics repeats later commits

- **Found by:** an independent reviewer of [the fix for late acknowledgments](spring-stale-acknowledgment-commits-aborted-offset.md).
- **Showed:** without an outage, one future failed, no dead letter was written, and the next order committed 41 times in 15 s. It also occurs with `verdict.enabled=false`.
- **Cause:** `handleAsyncFailure` runs outside a transaction, so a transactional template refuses the retry record. The handler then seeks back, to before committed records.
- **Fix:** none was built. A new transaction for the handler was considered: its offset is already committed, so an abort would either lose the retry record or need the same seek. `setAllowNonTransactional(true)` avoids the bug.
- **Test:** `ListenerErrorHandlerTest.sendsAFailedFutureToItsRetryTopicInATransaction`, expected to fail.

Release 0.4.0 [ends this](../../decisions/spring-listener-forms.md), and replaces the tests named here.
