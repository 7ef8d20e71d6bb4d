# A failover waited for a third voter although both others had caught up

- **Found by:** an independent tester of the elections, in the [fix for recent rollbacks](unwitnessed-rollback.md), before its release.
- **Shows:** one of three controllers fails during its start. When a leader later resigns, its shard commits nothing for 6 s.
- **Cause:** a follower counted as verified only when its role ended. A pre-vote does not end it, so the first pre-vote after a start always waited for every voter.
- **Fix:** `Follower` verifies its log as soon as it has caught up, under the same condition.
- **Cost:** one test of a flag per applied batch.
- **Test:** `VoterTimeoutTest.followersThatHaveCaughtUpWaitForNoVoter`, and [a script](../../reproductions/failover-waits-although-followers-caught-up/README.md).
