# The stalls and lesser doubts of release 0.2

The review of 0.2.0 collected these from the journal. Each was compared with the promises for 0.3.0. None is a loss.

## Stalls

| Observation | State |
|---|---|
| A pause of 1 s [stopped a shard for 20 s](large-clusters.md) at 54,000/s | Inquiries took a third of the leader's time, as in [the election collapse](../bugs/resources/election-collapse.md), and now have a window. In the simulator, at half a shard's capacity, every call commits (`ControllerOverloadTest.commitsEveryCallAfterAOneSecondPauseOfTheLeaderAtHalfTheCapacity`). The run was not repeated |
| A [saturated run](../decisions/overload.md) of `failures` failed its check | It had late answers, so it broke promise 1. Its trigger is unknown. [Three repetitions](cost-of-the-fixes.md#killed-and-paused-nodes-at-40000s) passed, but late answers are [open](../bugs/resources/late-answers-without-cpu.md) |
| Reader stalls of 5 and 9.1 s, and a hot cell's p99 of 11.9 s | Within promise 6, which allows the timeout plus 15 s. Not examined further |
| Slow checkouts after a cold start, with a large key store, with 1,800 stock producers, with TLS, and in the soak | Losses of capacity, for which no latency is promised. Their `UNKNOWN` answers and late resolutions may be [the open overload](../bugs/resources/election-collapse.md#open). Only [the cold start](../bugs/resources/cold-start-into-load.md) was reproduced |
| `NO_QUORUM` without a fault, in [run 13](../decisions/independent-check.md) | Not reproduced. Starved controllers [cause the same](../bugs/resources/election-collapse.md#open) |
| A resolution of 24.5 s in a tester's history check, with kills, pauses, stalls and elections on an overloaded machine | Not reproduced. The same seed of faults ran once for 300 s at 48e58456, with a load average of 52 on 32 cores, and had no violation. The longest resolution took 9.7 s from a listening majority, and 6.3 s from a serving one. [Slow restarts](../bugs/transactions/late-resolution-after-restart.md) are open |

## Lesser doubts

| Doubt | State |
|---|---|
| A controller that restarts without a majority gives no answer | By design: it does not serve before its witnesses have confirmed its disk. On real processes, HTTP commits at it got 202 in 2 to 3 s, as before the restart. `txn commit` got `UNKNOWN` as quickly as before, with `TIMED_OUT` instead of `NO_QUORUM`. Opening a producer waits for `max.block.ms`, 30 s, unless `quorum.timeout.ms` is set. No transaction is queued, so promise 7 holds |
| The audit misses a partition that lost a whole transaction | [Open](../bugs/recovery/audit-misses-lost-records.md) |
| A false outage from `verdict health` | Not reproduced. The survey has since [been changed](../bugs/cluster/false-healthy-during-election.md) |
| A slow or lossy link is not bypassed | Only a failed link is promised to be |
| Corruption of the last WAL frame looks like a torn tail | Witnesses cover it, as they do any old copy |
| Reopening RocksDB on a full disk was never run | `FullKeyStoreTest` now runs the store on a full file system |
| Producer ids can collide after a rollback in cluster version 1 | A restore [raises the version](../bugs/recovery/restore-prevents-downgrade.md) to 2. A plain rollback is [a known issue](../bugs/recovery/known-plain-rollback.md) |
