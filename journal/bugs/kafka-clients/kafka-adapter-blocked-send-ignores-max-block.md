# A `VerdictKafkaProducer.send` that waited for `buffer.memory` ignored `max.block.ms`

- **Found by:** an independent tester of the clients.
- **Showed:** with all nodes paused and `max.block.ms=4000`, `send` blocked for 60 s, and so did a commit, an abort and `close(1 s)` on other threads.
- **Cause:** only the transaction's timeout limited the wait, and the send held the monitor of `PendingSends`.
- **Fix:** the transaction aborts if a send waits and no write is acknowledged for `max.block.ms`. A limit on the whole wait would abort transactions on a slow link,
  because memory is released only when all writes are acknowledged. The send waits without the monitor. An abort or a close aborts the transaction at once.
  A commit waits for the send for half of `max.block.ms`, and then aborts, so it never commits without that record.
- **Cost:** a transaction with a full buffer no longer outlasts an outage above `max.block.ms`, as with `KafkaProducer`.
- **Tests:** `BlockingProducerTest.abortsAKafkaTransactionWhoseSendWaitsForBufferMemory`, `VerdictKafkaProducerTest.commitsTheRecordOfASendThatWaitsAtTheCommitCall`,
  `TransactionTest.restartsTheBufferTimeoutAtEachAcknowledgementAndEndsItWithTheWait`.
