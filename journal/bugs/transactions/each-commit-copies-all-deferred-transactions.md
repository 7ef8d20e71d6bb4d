# Each commit copied all of its producer's deferred transactions

An independent tester flushed 200 transactions of 1 kB from one producer, and committed them in order over 30 s. They took 4,330 offsets, and another producer's records were up to 19 s late.
Each commit moved the whole `Deferral`, and the rest was then deferred again. About 23 commits used up the event loop's 4,096 deferrals, and the rest then had [no blocking timeout](small-transactions-block-readers-together.md).

A commit now moves only the shortest prefix that contains it and precedes every remaining batch (`Deferral.selectMovingBlockers`). The others stay deferred, and writes need evidence for them as before.
An open transaction that had to move with a committed one gets the blocking timeout. The same run takes 400 offsets, and its longest delivery is 72 ms. No format changes.

A revocation still moves all of them. So a producer that keeps opening transactions behind deferred ones has them copied up to once per second, within 16 MiB.

Test: `ManyBlockersTest.commitsInOrderCopyEachTransactionOnce`, and the three tests after it.
