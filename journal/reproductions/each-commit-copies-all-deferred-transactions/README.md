Severity: hang

# Each commit copies all of its producer's deferred transactions, and readers then wait for the last one

This is the lead "200 deferred transactions of one producer seem to be copied again at each commit". It is not `small-transactions-block-readers-together`: all transactions together have 200 kB.

- **Promises:** G15 and G16. The guarantees exempt only "an overload that exceeds the limits on deferrals", and this cluster has 17 commits per second. `docs/architecture.md` says that a deferral "writes the records twice".
- **Trigger:** no fault. One producer flushes 200 transactions of 1 kB to a partition, and commits them in order over 30 s. Another commits ten orders per second there.
- **Expected:** readers pass the slow transactions in tens of milliseconds, or those are aborted after 10 s.
- **Observed:** the 200 records take 4,330 offsets, and the other producer's orders reach readers up to 19 s late. Nothing is aborted.
- **Cause:** when one transaction of a `Deferral` commits, `PartitionDeferrals.advanceDeferred` moves all of them, and `BlockerSelector.selectMovableBlockers` defers the rest again, each at the cost of one of the event loop's 4,096 deferrals (`DeferralScheduler`). That is quadratic, so about 23 commits use up the limit. The rest is then neither deferred nor, in `selectImmovableBlockers`, given a blocking timeout. Transactions whose batches all follow the committed one's need not move.
- **Repeats:** 2 of 2 runs (19.4 s and 18.1 s). With 20 transactions (`CONTROL=1`), the longest delivery takes 0.6 s.
