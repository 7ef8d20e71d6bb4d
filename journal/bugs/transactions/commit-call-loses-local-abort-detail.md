# A commit call could report a local abort with a generic detail

- **Found by:** a CI run, in `BlockingProducerTest.abortsAKafkaTransactionWhoseSendWaitsForBufferMemory`.
- **Showed:** the outcome was `Aborted`, as expected, but its detail named the wrong timeout.
- **Cause:** a commit call that started just as the shard confirmed a local abort received the shard's decision, which has no detail.
- **Fix:** it receives the transaction's stored outcome if the reasons are equal.
- **Test:** that one, which meets the race only rarely. With temporary pauses in `startCommit` and `applyDecision`, it failed without the fix and passed with it.
