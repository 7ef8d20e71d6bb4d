# Credits by feedback, and surges in the producer

## Problem

[The rule of release 0.4.0](credits.md) turned short faults into seconds of refusals, and its overloads had a commit p99 of seconds. Real processes showed two causes.
They were 3 controllers and 4 brokers on three cores, with a capacity of about 32,000/s, and logged each loop's queue and grant.

- **The compiler's floor never ended.** Compiler threads have a low priority, so on saturated cores they always have work. Every broker granted 1.5 s for a whole overload, with queues of up to 400 ms per hop. The commit p99 was 4.9 s.
- **A backlog was refused while it drained.** With only the grants repaired, a stall of 2 s and a handover of 3 s at 17,000/s caused 658,000 refusals. The producer compared its arrivals with a throughput that the fault had lowered.

## Decision

| Part | Rule | It replaces |
|---|---|---|
| Grant (`CreditFeedback`) | The load is the loop's queue delay times its utilization over 3.5 ms, or the disk's queue over its target. Two samples above 1 lower the credit time, from at most 300 ms to 180 ms. Below 0.6 it rises | The estimates of the network's delay, the compiler's work and the wait for syncs |
| Surge (`DemandMonitor`) | Calls arrive 20% faster than both their usual rate and the throughput | The bucket that drained with the throughput |
| Onset | A surge starts with 180 ms, or 1.5 times the unloaded latency. That limit doubles within 1.5 s | The mean work in flight and both headrooms |
| Path (`LatencyMonitor`) | No grant lowers the credit time below 1.25 times the latency without load | The round trip to the gateway, which included its queue |
| Backlog | Once calls wait for an account with a reduced grant, its credit time is about 525 ms instead of 1.5 s, or twice a shard's grant | |
| Refusal | A surge that meets saturation; a wait of 1 s behind a backlog that shrank by under 15% in a second without a stall; a wait of 5 s | Arrivals above the throughput, a wait of 2.2 s, and the rule for blocked calls |
| Few refusals | They raise the credit of the producer's usual rate by up to a factor of 3 | |
| Order | A call overtakes up to 128 that wait for other destinations, unless they share a partition | One queue |
| Throughput | It counts commits, duplicate keys and flushes, but no other aborts | |

A retried attempt still bypasses the queue. It takes the credit that its predecessor has released, and a refusal would turn an admitted call into `UNKNOWN`.
The medians of `DeferralScheduler` now move by up to a quarter when samples are rare.

**The rule is not simpler than the old one.** Three estimates left the nodes, but the producer gained as many. Its constants were chosen in the simulator, on few seeds each.
The floor of 1.5 s and the cap of 525 ms plus four round trips stay, because `CongestionTest` requires both. So refusals still end that floor.

[Later repairs](../experiments/credit-regressions.md) changed three rows. A caller's pause is no surge. The path's latency is learned at every usual demand. A backlog ends 1 s after the last wait, and a surge that refused nothing leaves none.

## Results

**The final form has not run on real processes.** These are three alternating runs of an earlier form on `medium`, in memory, together with that day's other changes.
It lacked the later limits on one producer's share.

| Case | Release 0.4.0 | Earlier form |
|---|---|---|
| `disturbances`: checkout p99, s | 12.0, 2.8, 6.2 | 3.1, 3.0, 3.0 |
| Its failed checkouts | 2,158, 0, 0 | 64, 60, 217 |
| Its refusals, millions | 2.95, 0.93, 1.21 | 1.56, 1.58, 1.66 |
| Refusals at its broker's kill | 0 in the good runs | 1,484 to 5,480 |
| 200,000/s offered: commits/s | 69,200, 73,400, 73,000 | 74,700, 75,200, 73,300 |
| Its commit p99, ms | 559, 601, 607 | 530, 614, 553 |

**So the stall with impatient callers became predictable, but not better than the old rule's good runs.** Single runs of earlier forms on three cores gave these figures.
Twice the capacity committed 31,600/s at a commit p99 of 450 ms. A sale from 300 to 27,000/s failed no checkout, with 29 refusals.
A stall and a handover without hedged calls had no refusal for overload in one run, and 55,000 in the next.

In the load simulator, with `small` unless stated:

| Case | Before | After |
|---|---|---|
| 20 KB records at five times the peak: seeds above 500 ms, with the onset | about a third | 15 of 200 |
| The same after the first second | 6% | 7 of 200 |
| A saturated disk on `compact`: commit p99 of the worst second | 1.8 s | 0.5 to 0.8 s |
| A step from 30% to five times the peak: p99 of its first second | 750 to 812 ms | 421 to 569 ms, on an earlier form |
| A stall of 2 s at 80% with hedged calls: seeds that miss the recovery | about 5% | 3 of 20; 0 to 4 of 20 in the last variants |

Each change was added to the previous ones, so these are not independent gains. Real figures are single runs.

| Change | Effect |
|---|---|
| Feedback without the compiler's floor | A ramp beyond the capacity had a commit p99 of 1.1 s instead of 4.9 s. The second run's nodes were also warmer |
| The usual rate, the rule for standing backlogs, and overtaking | 658,000 refusals for the stall and handover became 71,000, and 0 to 55,000 in later forms |
| The onset's credit | The simulated step's first second fell from about 850 ms to 500 or 600 ms |
| The unloaded latency instead of the round trip | 15 of 20 seeds with large records passed, from 8 to 13 |
| A further call must fit at the onset | 16 of 20 passed, and 19 with the faster medians |
| More credit with few refusals | 14 of 16 stalls recovered, against 6 without it |

## What failed

| Design | Result |
|---|---|
| Feedback that descends slowly from 1.5 s | The simulated overload's p99 was 1.3 to 2.2 s |
| Feedback alone, with a target of 4, 6 or 8 ms | The onset's p99 was 0.8 to 1.4 s. A grant takes half a second to arrive |
| No knowledge of the path | An overload during the storm oscillated between 14,000 and 32,000/s on real processes |
| Counting only first calls | Not built. Impatient callers retry on other producers, where a retry is a first call |
| A usual rate that follows the highest throughput | It hid hedged calls, and 19 of 20 stalls did not recover |
| A usual rate that ignores backlogs | It was too low, and 5 of 7 storms refused calls |
| A further call must always fit | A producer with one call in flight never earned a second one |
| Extra credit for all of a producer's throughput | One producer took 37 of 50 commits per second, since few refusals earned it more credit |
| Extra credit on shards | Elections outlasted the leases in `ControllerOverloadTest` |
| Grants below 180 ms as a sign of severe load | They did not separate a busy shard from an overloaded one |
| Ignoring every second with a gap of 300 ms between answers | A saturated shard answers in batches, so its backlog grew for 8 s without a refusal |
| Holding all calls while no gateway answers | No gain in the simulator; not tried on real processes |

## What stands in the way

- **The first two seconds after a stall of all nodes are inefficient.** Brokers then had iterations of up to 1 s, and committed 3,000 to 19,000/s instead of 30,000/s. Callers that hedge after 1 s double the load meanwhile, and must be refused.
- **Hedged calls are a surge, so half of those refusals come during the stall.** Retries then compete at random, and a few lose until their timeout; that cause is inferred. Refusing nothing during a general stall [gains nothing, and larger heaps end the failures](../experiments/credit-regressions.md#a-stall-with-hedged-calls).
- **The refusals at a broker's kill were [an error of the report](../bugs/tests/failed-checkout-is-charged-to-later-faults.md).**
- **A stall of 2 s can outlast a producer's lease,** which refuses calls with `NO_QUORUM`, as promise 7 requires.
- **Cold nodes lack capacity, which no credit rule adds.** The expected failures for cold starts and starved controllers remain.
- **A saturated client loop is reported by nobody.** Only the cap of 525 ms plus four round trips bounds it. The rule has not run with 10,000 real producers.
- **`ControllerOverloadTest` is marginal, as before.** Changing its message costs by 1 or 2 µs fails 3 of 15 runs, against 2 of 12 with the old rule.
