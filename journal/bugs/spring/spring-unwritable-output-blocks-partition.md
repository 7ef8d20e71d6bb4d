# Unwritable output blocks the partition of a Spring listener with an error handler

- **Found by:** an independent reviewer of [the fix for late acknowledgments](spring-unsuperseded-acknowledgment-skips-record.md).
- **Showed:** a listener in a transactional container sent 1.1 MB, and `send` threw. The record was delivered about 60 times in 30 s, without a retry record or a dead letter, in 3 of 3 runs. It also occurs with `verdict.enabled=false`, and with a handler that only logs.
- **Cause:** the failed send has aborted the transaction, but `RecoveryTransactions.runHandler` opens a new one only if Spring's holder is rollback-only. The recoverer's send fails, and the handler seeks back. The cause with a logging handler was not examined.
- **Fix:** none was built, for lack of time. The handler needs a new transaction whenever the producer's has failed.
- **Test:** `ListenerErrorHandlerTest.recoversUnwritableOutputWhoseFailureTheListenerThrows`, expected to fail.

Release 0.4.0 [ends this](../../decisions/spring-listener-forms.md), and replaces the tests named here.
