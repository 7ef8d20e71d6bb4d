# A partition that lost its followers blocked the readers of healthy ones for 9 s

- **Showed:** at 1,500 checkouts/s with 50 ms of jitter, both followers of some partitions were killed. Checkouts on healthy partitions committed, but were delivered up to 8,953 ms late.
- **Causes:** a producer checked the quorum only of partitions whose metadata had changed, and a follower's failure changes none. So its pending writes waited for the call's timeout.
  Brokers should then have aborted those attempts after 1 s, but took more than 64 stalled commits for a shard's backlog.
- **Fix:** a producer checks every partition with a pending write at each metadata change. A broker no longer counts stalled commits. It spares an attempt only if its shard has decided
  no later one, or if the shard's leader is behind with the votes, which that leader reports. The rate limit of one abort per ten writes remains.
- **Result:** 1,059 ms, and no call timed out, where 180 had. The two changes were not measured separately on real processes.
- **Tests:** `BlockingTimeoutTest.pendingWriteFailsWhenItsLeaderLosesItsFollowers` and `manyStalledAttemptsReleaseReadersAfterOneSecondAndAreRetried`.
  The latter replaces `backlogOfStalledAttemptsIsNotRetried`, which expected the bug: its 200 attempts waited for a partition, not for a shard.
