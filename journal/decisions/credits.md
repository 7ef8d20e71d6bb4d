# Credits

This is the rule of release 0.4.0. Release 0.5.0 keeps its accounts, pool and transport, and [replaces the rest](credit-feedback.md).

## Problem

Release 0.3.0 [inferred overload from latency](overload.md). It counted calls and never bytes, and let every producer keep 64 calls. With hedged calls or
20 KB records, five times the peak left 39% and 15% of the goodput in the short simulations, and real clusters stayed down.

Two demands conflict. Under overload, about 0.2 s of the throughput may be in flight. Under `failures`, 0.5 to 1.5 s must be, and nothing may be refused.

## Decision

An event loop grants a **credit time**, and a producer may have that much of its own answered throughput in flight there, plus a share of its gateway's pool of 512 KiB.
So the sum of all credits is the credit time's worth of what the cluster has served, plus the pools, for any number of producers. The one exception is that any credit admits
one call of any size. Its excess becomes a debt, which the producer repays by pausing for at most 1 s. Without that cap, and with a debt per destination, the pause could last for minutes among 10,000 producers, of which one run committed 13,500 of 30,000/s.

| Part | Rule | Reason |
|---|---|---|
| Grant | 180 ms ÷ saturation³, plus 8 × the network's round trip beyond 15 ms, at most 3 s; it doubles at most once a second. It is 1.5 s while the JIT compiler is busy | A window of 180 ms still fills the batches |
| Unchanged demand | a producer keeps 1.5 s of its lasting throughput unless a leaky bucket of its arrivals, drained at 1.5 times its throughput, overflows | See "A fault is not a load" |
| Saturation | the loop's queue delay × its utilization ÷ 4 ms; the mean wait for syncs ÷ 40 ms; or 1 with a backlogged log or half-used budget | See below |
| Transport | `Poll`, `Announcement` and `GatewayStatus`, only while a grant is reduced | Every controller has the table, so an election loses nothing |
| Growth | work in flight may exceed its mean by 600 ms of the throughput, and by 50 ms while that bucket overflows | It limits a step while a grant travels, and admits the storm's sudden latency |
| Waiting | a call without credit waits before it has a transaction, in call order | A refusal then needs no abort, and a burst is only paced |
| Refusal | once waiting calls arrive 25% faster than they are answered, or block others for 1 s | A failover's backlog drains by itself |

| Option | Assessment |
|---|---|
| Each destination divides a fixed window among reported demands | With 10,000 producers and 60 brokers, a share is 0.06 calls, and Poisson arrivals exceed any such share. Not built |
| Rates instead of windows | They need the capacity in advance, and stop nothing during a stall. Not built |
| An admission probability per destination | A caller that retries without a backoff defeats it. Not built |

## What failed

Real figures are single runs on 32 shared cores, each on a later build, so no row is the gain of one change.

| Design | Result |
|---|---|
| The queue delay alone as the signal | The stand-in under `failures` has a median delay of 8 ms, and the medium setup under overload 13 ms. The stand-in was throttled to 33,000/s. Times the utilization, they are 1.3 and 6 ms |
| Applying every grant at once | Under the storm a commit takes 400 ms without any queue, so a credit time of 200 ms shrinks the throughput without end. The stand-in had 2.4 million refusals and a p99 of 4.9 s |
| A floor of 1.4 s while a producer's demand has not risen (first form) | Not enough alone. Collections keep grants near 450 ms at half the peak, so the medium setup under `failures` had 114,000 refusals and a p99 of 1.9 s. The stand-in, on a host that withheld CPU, had 4.6 million and 10.7 s. The grant now also has a floor that follows the peers' round trip |
| Applying that floor to the pool share too | 20 producers put 90 calls each into a saturated shard, and they timed out |
| Refusing whenever a loaded node's queue exceeded the throughput | A new producer's burst of 900 calls on cold, idle nodes had up to 683 refusals. The rule now needs a second of earlier demand |
| No wait at all while a producer refuses calls | At 80% of the peak, Poisson bursts and their retries kept the refusals going after a stall. A call now waits 60 ms. One of three seeds of the short overload then has a p99 of 566 ms |
| Deleting the brokers' `CongestionWindow` | Five cases of `ControllerOverloadTest` failed: after an election the repeated votes delay the heartbeats, although their number is bounded. It stays, and reads `LoopLoad` |

## Results

| Case | Commits/s | Commit p99 | `UNKNOWN` |
|---|---|---|---|
| Simulated `small`, five times the peak | 120% of the closed loop's peak, from 39% | under 500 ms, from 3.7 s | 0 |
| The same with 20 KB records | 130%, from 15% | under 500 ms, from 2.2 s | 0 |
| Real `medium`, closed loop | 72,000 | 1.1 s | 0 |
| 160,000/s offered for 20 s | 63,000 | 608 ms | 0 |
| 400,000/s offered for 20 s | 55,000 | 532 ms | 0 |
| 12,500/s of 20 KB records for 20 s | 1,900, between 5 and 4,500 per second | 3.0 s | 0 |

The latency was normal 3 to 5 s after each overload. The load generator shares the cores, and took 10 to 12 of them under overload instead of 6, which explains part of
the lower rates. With large records the disk stalled for seconds, and brokers were demoted for it. The overload runs precede the floor for slow networks.

## The first rule was worse than release 0.3.0 at the storm's onset

`workloads/failures` ran on the stand-in for 45 s, on JDK 25 and an otherwise idle machine. Each row is one run. Every history check passed, and no checkout failed.

| Variant | Waits subtracted; floor's slope | Growth; cap while refusing, ms | p99; p99.9, ms | Refusals |
|---|---|---|---|---|
| Release 0.3.0 | | | 1,239; 1,520 | 0 |
| bf85ff6a | 4; 20 | 300; 1,000 | 12,870; 19,530 | 3,775,020 |
| A higher floor | 2; 40 | 300; 1,000 | 3,981; 5,997 | 568,095 |
| That, with more room in the producer | 2; 40 | 600; 1,400 | 1,235; 1,444 | 0 |
| Chosen | 3; 30 | 600; 1,400 | 4,882; 7,369 | 986,070 |

In each bad run the throughput fell when the storm began, 10 s before the measurement, and the p99 is that backlog's. In the third and fifth rows, the later faults cost as much as in 0.3.0.
A sampled broker granted 180 ms in the storm's first second, while its median round trip was still the calm one. The machine then stayed saturated for 9 s, probably by refusals and their retries.
The outcome may be bistable, so single runs do not rank the variants. The fourth row fails two simulations: an overload's commit p99 was 571 ms, and calls timed out during elections.

## A fault is not a load

`simulate --load failures` reproduces that: `medium` at 80,000/s refused 296,000 to 438,000 calls in the storm's first 4 s, in 4 of 4 seeds. With no limit at all it refused none in its one run.
A reduced grant applied in full after a fluctuation of one producer's arrivals, and one refusal then kept it in force.

| Design | Simulated failures | Simulated overloads |
|---|---|---|
| Every grant applies, and adds 20 × (the latest round trips − 4 × the loop's queue delay) | 263,000 refusals in the storm. The estimate was 0 or negative exactly while the loops queued | commit p99 650 to 1,270 ms |
| The estimate follows only its lower bound upwards | passed 3 of 4 runs | It rose to 59 ms on a calm network, and the p99 was up to 875 ms |
| The estimate is a mean, weighted by its precision (kept, with a slope of 8, for an overload during a storm) | failed 8 of 8 runs without the next row | passed 6 of 10 |
| A token bucket admits the proven rate beyond any grant | failed 5 of 6 | failed 5 of 6; calls waited for tokens and then in the cluster |
| **Chosen:** the bucket counts arrivals, and only selects which credit time applies | passed 8 of 8, shortly before the first commit with it | passed 8 of 8 with 20 KB records then, and 4 to 7 of 8 in later variants; the earlier rule passed 13 of 16 |
| A queue delay that ignores single pauses | not needed with the bucket | It detected an overload later. Removed |
| A margin of 3 standard deviations before a refusal | | A producer with 8 calls/s then needs over 300 ms to see a fivefold load. It is 1 |
| Longer waits once the demand is near the throughput | | No gain in the recovery from a stall. Removed |
| Refusing waiting calls when the quorum's lease ends | It refused the calls that must wait through a handover. Removed | |

**Wrong guess:** that a measured path latency could replace the test of the demand. The rule is not simpler than the first one, and the short overload simulations still pass for only some seeds.

At 6d7db55c, `failures` passes 4 of 4 seeds on `medium` at 80,000/s, but 1 of 4 on `small` at 8,400/s, where a paused broker is a quarter of the cluster; the others had 1,200 to 9,000 refusals.
The short overload and the stall pass 8 of 8, and the overload with 20 KB records 4 of 8. Three variants with smaller margins passed 5 or 6 of 8 of the last, which is within the noise.

A saturated destination now refuses without a queue of its own. Before, 60% of a scripted overload's refusals followed a serialization and a wait; now under 10% do.

### Cold nodes lose throughput with a small window

Three controllers, nine brokers and the load shared four cores, without a warm-up, and the rate rose to 5,000/s in 6 s. A loop then waited 20 to 45 ms per hop while using a tenth of a core,
so a commit took over 180 ms without any queue. With the chosen rule alone the worst p99 was 14.7 s, and without any limit 2.2 s (one run each). So a node now grants 1.5 s while its compiler is busy for a quarter of the time.
That has no test: a producer that already refuses calls caps its credit time at 525 ms and four round trips, so the simulated cold start at once is unchanged.

| Version, alternating; the second has all changes since the first | Worst p99 of a second, s |
|---|---|
| a0e45a42 | 11.8, 17.6, 6.7 |
| 2402d82e | 3.9, 2.0, 2.4 |

### On 32 cores

Each row is one run, unless stated of 2402d82e, on JDK 25, and passed its history check.

| Case | Result |
|---|---|
| `failures` on the stand-in, 35 s, at ba366941 | **Still worse than release 0.3.0:** p99 7.0 s, p99.9 10.1 s and 1.4 million refusals. The storm's first 10 s committed 18,500/s, and the later faults' worst seconds had a p99 of 1.3 to 1.6 s. The ramp passed; before the floor for cold nodes, three runs collapsed in it. An earlier run was stopped after 230 s, without a report |
| 40,000/s at once on a new stand-in, 30 s | No checkout failed, but the p99 was 22.6 s. The throughput reached 40,000/s after 15 s |
| `medium`, 140,000/s and then 350,000/s offered, 12 s each | 67,000 to 75,000/s, and then 24,000 to 62,000/s; commit p99 1.5 s, against 1.3 s in an earlier run; no `UNKNOWN` |
| 10,000 producers at 30,000/s | 11,000/s. The load took 15 cores and the servers 8, on a host that withheld CPU. Calls were late at 500/s already |

**Wrong guess:** that the credit rule caused the first, second and last row. With admission off, the stand-in's throughput halved at the storm's onset too, and then fell to zero.
The causes were [the compilers](../experiments/jit-compilation.md#the-storms-onset) and [direct connections](../bugs/resources/leader-connections-displace-consumers.md).
With those fixed, the same rule passes all three cases. It still amplifies a real loss of capacity, because its bucket drains with the throughput. Draining it with the lasting demand was not tried.

## Resends

A refusal made the producer resend its partition's whole queue. It now resends from the refused write on, unless a gap shows that an earlier write was lost.

**Failed:** timeouts assume an uplink of 10 MB/s, so a slower one gets each record again. An estimator that assumed 1 Mbit/s beyond 256 KiB until acknowledgements
showed more (9b08c9dc) fixed both slow cases of `ProducerLivenessTest`. But a commit of 2 MB then stayed on a dead gateway until it timed out, so it was removed.
A fix must observe that bytes are still leaving the socket.

## Idle HTTP connections

They could take every slot for 30 s, and so block probes. A probe cannot be recognized before it is accepted, so no slot can be reserved for it.
Instead the connection that has been idle for longest, and for at least 1 s, is closed for a new one.

## Two marginal cases

The simulator charges instructions, so any change of the product redraws each seed. Two short scenarios sit at their limits, and a test of one seed was a coin toss.

- After a stall at 80% of the peak, refusals can continue for 4 s. A tight window commits 7% less than the peak, so the retries drain slowly.
- At the onset of a fivefold load of 20 KB records, each of the idle producers admits one call. Those calls alone are 600 ms of work. A producer with one call per second cannot tell that from chance,
  and an announcement from its gateway takes longer than the calls do to arrive. From the second second on, the p99 was at most 426 ms in 24 seeds.

The first wants a larger window, and the second a smaller one. Cells are the seeds that passed.

| Variant | Stall | Large records |
|---|---|---|
| **Unchanged** | 15 of 16 | 10 of 16 |
| The lasting throughput rises within 1 s | 14 of 16 | 9 of 16 |
| A minimum credit time of 220 ms | 16 of 16 | 2 of 16 |
| Twice the wait during an overload | 16 of 16 | 3 of 16 |
| A second call must fit into the credit | 22 of 24 | 18 of 24 |
| That, and half the pool | 18 of 24 | 22 of 24 |
| That, and a doubled window while refusals are fewer than twice the answers | 23 of 24 | 22 of 24 |
| The same idea with four times the answers, where two further calls must fit | 23 of 28 | 20 of 28 |
| **Unchanged, on fresh seeds** | 40 of 42 | 30 of 42 |
| A fitting call, half the pool, 220 ms and a shorter wait, on those seeds | 41 of 42 | 20 of 42 |
| The same with a third of the pool, 240 ms and no wait | 38 of 42 | 25 of 42 |

The best row was the best of 20 variants on the same seeds, and its neighbours were no better than the unchanged rule, so nothing was changed. Both cases are known issues.
Their tests keep the limits, require them of many seeds, and are expected to fail. Passing tests beside them cover every other criterion.
