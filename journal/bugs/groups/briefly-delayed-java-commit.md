# A Java consumer's briefly delayed commit undid a later one

- **Found by:** an independent tester of the stock clients.
- **Showed:** `commitSync(10)` timed out, a successor committed 20, and 10 was stored. The commit arrived 400 ms late, and its close 700 ms after that. Release 0.3.0 kept 20.
- **Cause:** a commit that arrived within 500 ms of the previous response was ordered by its arrival, so only the wait for the close protected it.
- **Fix:** a client that retries in its caller's thread is refused after any other connection's change since its previous response. No time window decides that.
  A continuous committer would then invalidate every retry, so the refusal reserves the offsets for up to 2 s (`OffsetReservations`), and other commits wait. Only liveness depends
  on the reservation, and every acknowledged commit is stored.
- **Rejected:** refusing only the first attempt, and ordering its retry by arrival. The retry can be the delayed request.
- **Cost:** only where several connections commit one partition at the same time. A synchronous commit then takes a retry, and can wait 2 s for another's retry.
  Each asynchronous Java commit that follows another client's commit fails with a retriable error, where at most 20 of 65 did in a test. Release 0.3.0 acknowledged them without a write.
- **Tests:** `PipelinedCommitTest.brieflyDelayedJavaCommitKeepsALaterCommit` and `retriedJavaCommitSucceedsWhileLibrdkafkaCommitsContinuously`.

Two tests required the bug. Both sent a Java commit directly after another client's acknowledged commit, which a broker cannot tell from the delayed one, and expected its success.
`commitSucceedsWhileAnotherClientCommitsTenTimesPerSecond` now runs both clients concurrently, and requires repeated successes of each.
`pipelinedCommitsSucceedWhileAnotherClientCommits` allows a retriable error for those 65 commits.
