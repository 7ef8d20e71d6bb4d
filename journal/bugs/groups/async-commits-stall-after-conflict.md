# One conflict made a consumer's asynchronous commits fail until their timeout

- **Found by:** an independent reviewer of the fix for [pipelined requests](delayed-kafka-request.md), which caused it.
- **Showed:** a consumer called `commitAsync` 20 times a second, and another client changed its offset once. None of its later commits succeeded.
- **Cause:** each conflicting commit waited 500 ms for a close, even if it had to be refused afterwards. Requests then arrived faster than they were answered. The connection was never idle again, so its proven bound never advanced.
- **Fix:** a request waits only if it would be admitted after the wait. Any other is refused at once, without waiting for the log. This also covers a non-Java client's commits without a membership, which could stall in 0.2.
- **Cost:** none. The commits that were queued at the conflict still get a retriable error. [Frequent commits](frequent-commits-block-other-client.md) needed another fix.
- **Test:** `PipelinedCommitTest`. With real consumers, 297 of 300 commits succeed instead of 18.

## A connection that is never idle (open)

A Java consumer whose asynchronous commits always overlap never advances its proven bound, so one conflict refuses all its later commits of that offset.
Two ways to make the connection idle were examined, and not built. Each would replace a retriable error by a lost update.

- **A throttle time in the refusal.** The client then keeps its commits in a local queue. One that was created before a transaction would be sent after the idle moment, count as later, and lower that transaction's offset.
- **Closing the connection.** The client keeps the commits of the meantime until it has found its coordinator again, with the same result.

Test: `PipelinedCommitTest.javaCommitsSucceedOnAConnectionThatIsNeverIdle`, expected to fail.
