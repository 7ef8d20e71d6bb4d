# The retry of a refused asynchronous commit undid a later transaction's offset

Release 0.4.0 [replaces this mechanism](../../decisions/offset-commits.md). The rest describes release 0.3.0.

- **Found by:** an independent tester of the clients and connectors.
- **Showed:** a confluent-kafka pipeline committed offset 1 in a transaction, 2 asynchronously, and 3 in a transaction. The group ended at 2, and a restart repeated a record. Release 0.2 has the same cause.
- **Cause:** the plain commit conflicted with the first transaction and was refused. librdkafka repeats it in the background, and the repetition counted as a new request.
- **Fix:** `RefusedCommits` gives a retry its first attempt's time of arrival. A later commit of its connection, or a committed transaction that wrote later, [supersedes](frequent-commits-block-other-client.md) it. It waits for such a transaction while that is pending. A connection reads up to 1,024 requests behind a commit, so that their arrival times are exact.
- **Rejected:** admitting every commit that advances the offset lets a delayed one undo a rewind.
- **Cost:** an equal commit on that connection within 3 s of a refusal counts as its retry, although librdkafka's admin client [leaves retries to the application](repeated-offset-reset-is-dropped.md).
- **Not covered:** a retry on another connection or at another coordinator is a new request, as with Kafka. No broker need have seen its first attempt, so it equals a deliberate rewind. Expected to fail: `CoordinatorChangeTest.commitRetriedAtTheNextCoordinatorKeepsALaterTransactionsOffset`.
- **Tests:** `PipelinedCommitTest.retriedCommitKeeps*` and `GroupCoordinatorTest.keepsReadingBehindACommit`. The tester's script passes, and 0 of 72 random pipelines end below their last transaction, against 5 of 36.
