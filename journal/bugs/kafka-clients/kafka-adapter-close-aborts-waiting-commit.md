# `VerdictKafkaProducer.close` aborts a commit call that waits for a send (open)

- **Found by:** an independent reviewer of [the fix for a blocked send](kafka-adapter-blocked-send-ignores-max-block.md).
- **Showed:** with the nodes paused for 1 s, a `send` waited for `buffer.memory`, a second thread called `commitTransaction`, and a third called `close(30 s)`.
  The commit threw `TransactionAbortedException`, which was true. With `KafkaProducer` it commits.
- **Cause:** `close` calls `PendingSends.sealSends(0)`, which aborts for an incomplete send even if a commit call has sealed the sends.
- **Fix:** none was built. `close` would have to tell a commit's seal from an abort's, wait for the send within its timeout, and start the commit
  before it closes the native producer. A mistake there commits a transaction that the application aborted.
- **Test:** `VerdictKafkaProducerTest.closeWaitsForACommitThatWaitsForASend`, expected to fail.
