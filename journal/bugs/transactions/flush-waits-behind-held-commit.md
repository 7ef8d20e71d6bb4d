# A flush inherited the longer wait of a held commit

An independent tester flushed behind a commit that waited for its producer's deferred transaction. The flush took 4.5 s instead of at most 1 s, because
only the first held write's limit was checked.

A deferral is now revoked at the earliest limit of its held writes. Passing the commit is impossible, since writes are appended in sequence.
Cost: in that case the transaction blocks readers again sooner.

Test: `DeferralTest.flushBehindAHeldCommitWaitsAtMostOneSecond`.
