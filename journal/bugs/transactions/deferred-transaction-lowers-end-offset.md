# An inherited deferred transaction let the end offset move back

A reviewer found this in the code; it was shown only in a unit test. A new leader reports end offsets once it has caught up with its predecessor's last
stable offset, and takes a transaction that stays open as a bound on that offset. It also took a deferred one, which readers had already passed. With
another shard unavailable, it would then report less than its predecessor had.

`PartitionLeader.confirmOpen` now ignores a transaction without offsets. Cost: the query waits for that shard.

Test: `DeferralTest.deferredTransactionDoesNotBoundThePreviousLeadersStableOffset`.
