# Queued asynchronous commits undid a later transaction's offset

- **Found by:** an independent reviewer of the fix for [retried commits](refused-async-commit-undoes-transaction.md).
- **Showed:** a librdkafka consumer committed many offsets asynchronously, and then one in a transaction. The group ended below it.
- **Cause:** the transaction overtook the queued commits before any conflict had started the tracking of writes, so nothing superseded their retries.
- **Fix:** every librdkafka commit starts that tracking, for 5 s.
- **Cost:** a few more hashes per committed offset on that coordinator.
- **Not covered:** a commit that the broker reads only after the transaction's write, such as behind 1,024 others, follows it, as with Kafka.
- **Test:** `PipelinedCommitTest.laterTransactionSupersedesQueuedCommitsWithoutAnEarlierConflict`.
