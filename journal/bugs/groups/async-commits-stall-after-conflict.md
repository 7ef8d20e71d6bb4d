# One conflict made a consumer's asynchronous commits fail until their timeout

- **Found by:** an independent reviewer of the fix for [pipelined requests](delayed-kafka-request.md), which caused it.
- **Showed:** a consumer called `commitAsync` 20 times a second, and another client changed its offset once. None of its later commits succeeded.
- **Cause:** each conflicting commit waited 500 ms for a close, even if it had to be refused afterwards. Requests then arrived faster than they were answered. The connection was never idle again, so its proven bound never advanced.
- **Fix:** a request waits only if it would be admitted after the wait. Any other is refused at once, without waiting for the log. This also covers a non-Java client's commits without a membership, which could stall in 0.2.
- **Cost:** none. The commits that were queued at the conflict still get a retriable error. [Frequent commits](frequent-commits-block-other-client.md) needed another fix.
- **Test:** `PipelinedCommitTest`. With real consumers, 297 of 300 commits succeed instead of 18.
