# Equal asynchronous commits undid a later transaction's offset

Release 0.4.0 [replaces this mechanism](../../decisions/offset-commits.md). The rest describes release 0.3.0.

- **Found by:** an independent reviewer of the fixes for [retried commits](refused-async-commit-undoes-transaction.md).
- **Showed:** a librdkafka consumer sent equal asynchronous commits, and then committed the next offset in a transaction. The group ended at 150 or even 3 instead of 151.
- **Cause:** the bugs of this family share two causes. A refusal reorders librdkafka's commits, and the broker refused commits whose order it knew. It then took one equal request for the retry, although a new call has the same bytes. The real retry counted as new.
- **Fix:**
  - A commit that a pending transaction has overtaken waits up to 2 s for the outcome on its first attempt too. If the transaction commits, it succeeds without a retry.
  - `RefusedCommits` gives each request the earliest position that any assignment of requests to calls allows. One that arrived before a refusal is not its retry. One that is taken for a retry leaves its own position to the next equal request. While calls overlap, a third attempt is not assumed to be the last. A request that is neither safe to write nor safe to omit gets an error.
- **Cost:** requests behind an overtaken commit wait with it, for 0.5 to 2.5 s. A duplicate asynchronous commit can report an error after a later offset was committed, and so can a rewind to an offset whose refused commit is still in progress.
- **Rejected:** never refusing a member's commit lets a delayed one with a late close undo later commits. Treating every equal commit within 3 s as a retry fails a synchronous caller's rewind (`synchronousRewindsToARefusedOffsetAreApplied`).
- **Tests:** `PipelinedCommitTest.commitsQueuedBeforeATransactionSucceedWithoutARetry`, `retriesOfEqualQueuedCommits*`, `retryAfterAnEqualCall*`, `overlappingEqualCalls*` and `rewindDuringAnEqualCall*`. With real clients, none of 500 random pipelines of equal commits and transactions ended below an acknowledged offset.

## Not covered

In both cases the broker receives the same requests at the same times as for a deliberate rewind. Their tests are expected to fail.

- **A retry over 500 ms after its refusal, after an equal call.** The default backoff is 100 ms and then 200 ms. Test: `lateRetryAfterAnEqualCallKeepsALaterTransactionsOffset`.
- **A commit that the broker reads after the transaction's write.** The consumer and the producer send from different threads, and librdkafka's protocol log shows the last of 600 commits leaving after a later `TxnOffsetCommit`. One of 94 bursts ended one below the transaction. Its 800 commits had left 4 ms earlier, so the broker probably read the two sockets in the other order. Test: `commitSentAfterALaterTransactionsWriteKeepsItsOffset`.

On an overloaded broker, a burst of commits directly after a transaction can also [exhaust its retries](async-commits-stall-after-conflict.md), because the connection is never idle between them. Each reports its error. Advancing the bound at a retry was rejected: behind a full queue the broker cannot see a close, so it would admit abandoned commits. Expected to fail: `retrySucceedsOnAConnectionThatIsNeverIdle`.
