# `VerdictKafkaProducer.close` aborted a commit call that waited for a send

- **Found by:** an independent reviewer of [the fix for a blocked send](kafka-adapter-blocked-send-ignores-max-block.md).
- **Showed:** with the nodes paused for 1 s, a `send` waited for `buffer.memory`, a second thread called `commitTransaction`, and a third called `close(30 s)`.
  The commit threw `TransactionAbortedException`, which was true. With `KafkaProducer` it commits.
- **Cause:** `close` called `PendingSends.sealSends(0)`, which aborts for an incomplete send even if a commit call has sealed the sends.
- **Fix:** `close` first waits for a running `commitTransaction`, up to its timeout. It no longer starts a commit itself, so it cannot commit what the application aborts.
  In a send's callback it does not wait, because the commit call may be running that callback.
- **Cost:** `close` now also waits while that call resolves a commit in doubt.
- **Tests:** `VerdictKafkaProducerTest.closeWaitsForACommitThatWaitsForASend`, `closeAbortsAWaitingCommitAfterItsTimeout` and `closeInACallbackDoesNotWaitForItsCommitCall`.
