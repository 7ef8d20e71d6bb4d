# A transaction committed long after its timeout

- **Found by:** an independent tester of the core.
- **Showed:** a producer called commit while its gateway was paused, and crashed. The status was `OPEN` for 40 s, and the transaction committed when the gateway resumed, 35 s after its timeout. No final answer changed, and no reader waited.
- **Cause:** only the producer and the partitions enforced the timeout, and a write carries the remaining time, which restarts when it arrives.
- **Fix:** a commit request carries a deadline in its shard's log time, 10 s after the timeout (`CommitWithDeadline`). The shard logs an abort for a later one, wherever it was delayed.
  The producer dates each reported log time by its request (`LogTimeEstimator`), so a delayed response only makes the deadline later.
  Safety needs no clock: a wrong estimate causes an ordinary logged abort, or a late commit as before.
- **Released clients and cluster version 2** have no deadline. For them, a gateway that was paused for over 5 s closes its producers' connections instead of forwarding what they sent meanwhile.
- **Cost:** one message of cluster version 3, and about 10 bytes per commit. The log time stops without a leader, so deadlines are late by an outage until the shard's next response.
  After its host was suspended for longer than the timeout, a producer's first commit can be aborted; `commitRecords` retries it.
- **Tests:** `GatewayChangeTest.commitThatTheNetworkDelayedBeyondItsTimeoutAborts` and `resumedGatewayForwardsNoCommitThatOutlivedItsTimeout`, whose case for cluster version 2 fails without the pause check.
  `NativeTransactionTimeoutTest` shows that pauses of the controllers or the producer abort no live commit.

## Open: the status of a transaction that sent nothing

It stays `OPEN` until it is resolved or its epoch closes (`NativeTransactionTimeoutTest.reportsAnUnsentTransactionAsAbortedAfterItsTimeout`, expected to fail).
No fix keeps the other promises. `beginTransaction` sends nothing, so the nodes receive the same messages whether the producer began the transaction
long ago and crashed, or is cut off and began it just before with a longer or suspended timeout. The second transaction can still commit. So `ABORTED` would
either change later or abort a live transaction, and a status request decides nothing.
But [an independent review](../../experiments/review-of-unfixable-issues.md) refuted this: the handle could carry the deadline.
