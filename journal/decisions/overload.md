# Overload

Release 0.4.0 replaces these limits with [credits](credits.md).

## Problem

With a ramp to 130,000/s on the compact setup, whose peak is about 85,000/s, nothing was refused. The only
limit was 1,000 transactions in flight per producer, or 600,000 in all, so latency grew to 6 s and throughput swung between
54,000 and 113,000/s. Writes were resent after 1 s, which added load. On separate machines an overloaded
cluster fell from 40,000 to 10,000–20,000/s and stayed there.

## Options

| Option | Assessment |
|---|---|
| Brokers refuse writes while their loop lags | The queue is in socket buffers, so a refusal still costs a receive and a send, and wastes the transaction's other writes. It misses a slow client or shard. Not built |
| Servers signal congestion, and clients adapt a window | Tells queueing from network delay, so it could hold a lower latency. It needs a message and tuning. Not built |
| The client refuses when its calls take more than 0.5 s | Under `storm` they take that long with idle servers, so the limit would spiral down. Not built |
| The client refuses when, by Little's law, its calls take more than 1.5 s (`CongestionDetector`) | **Chosen**, with resends after 2 s. It works wherever the bottleneck is, and refuses before any message is sent |

The cost is that an overloaded cluster answers in about 1.5 s, and that an outage of more than 1.5 s
causes retriable refusals. `docs/performance.md` has the result (T15).

**Bug:** a saturated client returned `UNKNOWN` after 10.05 to 10.55 s, because its calls ended at 9.5 s on
an event loop that lagged by more than the remaining 0.5 s. The default is now 9 s. A client with its own
loop also has a watchdog thread; one on a borrowed loop, as in `bench`, does not.

## An adaptive limit

Little's law bounds only the mean, and only above 64 calls per producer. At twice the peak the commit p99 was 5 s. With
6,000 producers it admits 384,000 calls. One saturated broker, which a tenth of the calls need, never triggers it. And when a
quorum returned, no call was old, so the application's whole backlog was admitted at once.

| Option | Assessment |
|---|---|
| Fail a transaction at once if its broker is slow | Spares the other brokers, but only after serialization and with an abort in the log, and turns a paused broker into `UNKNOWN`. Not built |
| A target relative to the lowest response time | Would hold less than the fixed target, but the start of a storm looks the same. Not built |
| A limit on concurrent calls, driven by single requests' response times (`AdmissionWindow`) | **Chosen.** A request's timer restarts when its route changes, so an election adds nothing. Little's law stays for the case without responses |

In the simulator, with a scripted server and 200 calls/s offered (`CongestionTest`), and a target of 400 ms:

| Case | Before | With the limit |
|---|---|---|
| The shard serves 100 requests/s | 44 calls/s, because resends took the rest; mean 4.2 s, longest 5.7 s | 100 calls/s; mean 0.42 s, longest 0.55 s |
| A partition with a tenth of the calls serves 10/s | 198 calls/s end, the longest by its timeout at 9.1 s | 102 calls/s; longest 1.1 s |

The second row is the cost: one saturated broker throttles its producers' other transactions too.

One producer at 67 calls/s in a simulated storm, with a fault every 10 s, was refused equally often with and without the
limit: 33 of 15,000 calls with paused brokers, none with paused controllers, and 1,349 with every disk stalled for 2 s.

On the compact setup, `overload` ran with the old and the new client in turn against the same servers, with a target
of 400 ms. The machine was shared with compilations and simulations, and several runs of both clients had seconds without
any commit, whose cause was not found; the one run that sampled it had up to 15% of I/O stall time then. So the rates are not comparable with those of an idle machine, and hardly with each other.

| Cores, offered rate | Client | Commits/s | Commit p50 | p99 | Longest | `UNKNOWN` |
|---|---|---|---|---|---|---|
| 32, 160,000/s | new, on a cold cluster | 49,634 | 0.41 s | 1.2 s | 1.7 s | 0 |
| | old | 66,900 | 1.28 s | 3.5 s | 4.3 s | 0 |
| 22, 140,000/s | old | 15,886 | 1.60 s | 9.1 s | 9.3 s | 30,594 |
| | new | 43,762 | 0.45 s | 1.7 s | 2.2 s | 0 |
| | old | 37,287 | 1.46 s | 5.7 s | 8.6 s | 0 |
| | new | 29,251 | 0.41 s | 4.4 s | 4.7 s | 0 |
| 22, 120,000/s | new | 41,354 | 0.31 s | 2.2 s | 2.8 s | 0 |
| | old | 48,391 | 1.38 s | 4.6 s | 6.2 s | 0 |
| | new | 29,519 | 0.32 s | 5.8 s | 6.2 s | 0 |
| | new, with 500 ms and the timer limit below | 28,861 | 0.26 s | 3.7 s | 4.3 s | 0 |

The median falls to between a third and a quarter. The limit may cost throughput: except for its collapse, the old client had the higher rate in all but one comparison.

`elections` at 40,000/s on 22 cores had a checkout p99 of 1.35 s, but 3,678 refusals for 870,388 checkouts, and 627,000
more while the backlog of the storm's start drained. The target is therefore 500 ms. An earlier run had a stall of 3 s
and a p99 of 5.7 s.

**The limit made one case worse.** After `quorum-loss` with keys and retries, the rate stayed at 9,000/s. The application
retried a million checkouts every 250 ms on the producers' own event loops, and a loop ran all due timers before it read
a socket. By arithmetic that takes about 400 ms, which the limit took for a queue. Timers now get 10 ms per iteration.
With that and the target of 500 ms, the first 6 s after the outage had 30,000/s instead of 8,000/s, and the first 34 s had
41,600/s (one run each). That is about this machine's capacity, so with 40,000/s still arriving the backlog was not drained
at the end, and 225,283 checkouts passed their retry timeout. Both runs passed their check.

In the first run the refusals during the outage took 0.45 µs at p50, 1.7 µs at p99, 13 µs at p99.9, and 61 ms at most, in wall time.
No commit call took more than 9.26 s, although the borrowed loops were saturated.

Three smaller changes were not measured by themselves:

- **Resends.** Each request that got `NOT_LEADER` or `OVERLOADED` was resent five times a second, or 3 million times for
  600,000 calls. The longest backoff now grows with the number of failing requests. A route change still resends at once.
- **Reconnects.** A client reopened each of its connections to a dead controller about three times a second. It now
  reopens only the subscription, unless that controller is a leader.
- **Refusals** precede serialization. One without a quorum takes no lock, and its message exists in advance: the first
  string concatenation of a call site is linked at run time, on the path of the first refusal.

## Late calls on a supplied loop

In the second run with 200 brokers, 52 commit calls took up to 11.2 s on loops that `bench` supplies. A producer ends its
overdue calls from a repeating timer. That timer waited behind every earlier one, and timers get 10 ms per iteration. So
on a loop with 12,000 busy connections and many retry timers, a call can be late although the loop is never blocked.

| Option | Assessment |
|---|---|
| A watchdog thread for supplied loops too | Covers every cause, but runs the application's callbacks off the loop that it chose, and only under overload. Not built |
| A timer budget in proportion to the iteration's I/O time | Shortens the wait without bounding it. Not built |
| Repeating timers are exempt from the budget and its queue | **Chosen.** A deadline is then late by one iteration at most. The nodes' heartbeats gain the same |

`NativeClientIT.expiresCallOnASuppliedLoopDespiteABacklogOfTimers` fails without it: the call returns after the
backlog of 30 s. **That this caused the 52 calls is an inference.** Two attempts to make `bench` late on one machine
failed, with 60 or 600 producers on one loop and 20 or 30% of the responses dropped. The generator's own timer waits in the
same queue, which limits the backlog unless I/O takes most of an iteration. The run with 200 brokers was not repeated.

Three later runs on saturated machines reported calls of up to 10.2 s, although a watchdog thread now ends overdue calls after 9.2 s.
`bench` took an answer's time only after passing it to its event loop, which lags whenever the watchdog acts. It now takes the time when the call
returns. That explains those reports, but does not prove that the calls were on time: their histories were not kept.

## Resolutions behind a backlog of commits

The independent check saw key resolutions take 10.2 s after an outage. A shard started every commit on
arrival, up to 200,000, and its store and log are FIFO queues. A key resolution waited for all their key
reads. So did the resolution or status of a transaction whose own commit was among them.

| Option | Assessment |
|---|---|
| A priority lane in `ShardStore` | A read must see the writes queued before it, and `KeyManager`'s overlay depends on the order of the batches. It also leaves the log's queue. Not built |
| A lower limit of pending commits | Each refused commit is resent, which costs more than holding it. Not built |
| Commits wait in front of both queues (`CommitQueue`) | **Chosen.** A queued request equals one that is still in the network, so no invariant changes |

Without the queue, both cases of `CommitBacklogTest` get their answer after 100,000 commits.
The limits are fractions of `maxPendingRequests`, so the simulator's seeds with 128 exercise the queue.

## One limit per destination

`AdmissionController` replaced both limits above. They refused calls during failovers (`failures` had 48,713 refusals in 200 s), and
one saturated broker throttled everything. Now each shard and each event loop of a broker has its own limit, which exists only
while that destination has a standing queue. A commit has one answer for all its destinations, so a slow answer is attributed to
those with nearly the highest mean. In the scripted case of the table above, with a tenth of the calls on a partition that serves
10/s, at least 186 calls/s end instead of 102, and no other call is refused (`CongestionTest`).

**What failed:** a fixed target of 350 ms. The storm's latency is above it, so after one failover every limit fell to its minimum
and stayed there: 600 producers with 10 calls each made 13,263/s. The target is now 300 ms above a baseline. That baseline ignores
responses while a limit holds a queue, or it would rise without end. It is raised at once when the lowest limit does not help.

Single runs of 14c755e, except the last row, which is of 64b749a:

| Case | Commits/s | Latency | Refusals |
|---|---|---|---|
| Compact, 200,000/s offered, with a peak of 90,638/s | 91,632 | commit p50 412 ms, p99 1,124 ms; no `UNKNOWN` | the excess |
| `failures` on the stand-in, 35 s | 46,298 | checkout p50 1.0 s, p99 8.3 s | 2,121,175 |
| `failures` on 80 machines | the offered rate | checkout p50 403 ms, p99 1,083 ms, p99.9 1,437 ms | 0 |

The stand-in fell behind when the storm began, 10 s before the first failure, and was draining that backlog for most of the run. Whether
its processors or the limits' old baseline caused that was not determined. On a machine shared with other work, an overload took about
15 s to settle, with calls of up to 9 s, when a slow answer counted only for the one slowest destination.

## Fixed targets and a floor

Per-second counters in the client confirmed that the limits above throttled a cluster that had no queue of theirs. With 3 controllers and 15 brokers on one
8-core machine, `failures` at 10,000/s stayed at 6,000 to 9,000/s for 40 s, with 70,000 refusals per second. On a saturated machine the latency
hardly depends on the rate, so every limit fell towards its minimum of 2, and the application's retries kept it in force.

Unless stated, figures are from that setup, in single runs on machines of unequal speed. Later builds also contain the servers' changes of the same day,
so **no row is the gain of one change**.

| Design | Checkout p99 in seconds | Refusals |
|---|---|---|
| ee0c07c: 64 calls, then 1.5 s by Little's law | 2.1, 2.4, 2.5 | 1,000 to 17,000 |
| A limit per destination, 300 ms above a baseline | 7.2, 11.7 | 0.4 and 1.1 million |
| The same with the [resend budget](resends.md) | 2.0, and once failed checkouts | 34,000 and 2.3 million |
| **Failed:** fixed targets, and a limit of at least 32 for the whole producer | 11.8, and once 3,500 commits/s at shard limits of 2 | 0.7 and 2.8 million |
| A floor of 64, and destinations judged by their excess over the fastest calls | 2.9; twice the cold ramp's backlog never drained | 0; 2.3 and 3.0 million |
| With [fewer detours and gateway changes](resends.md#cold-starts) | 2.0, 2.7, 3.0 | 0 |
| **Final** | 1.27, 1.31, 1.32, 1.82 | 0 |

No baseline is estimated any more, because a client cannot tell a longer path from a queue. It can tell whether its own demand rose.
`SurgeDetector` selects a target of 550 ms if it did, and otherwise 1,550 ms for 30 s, so that a failover refuses nothing. A wrong choice costs little,
since 64 calls carry a producer's normal 67 per second at 0.95 s each. Without any response for 4 s the limit starts at once: later calls would only time out.

On the stand-in at 40,000/s, in the order of the runs:

| Commit | p50 | p99 | p99.9 | Refusals | Worst p99 at the storm's onset |
|---|---|---|---|---|---|
| 0f093a1 | 502 | 2,281 | 2,603 | 13,310 | 6,357 |
| 9201c45 | 431 | 1,251 | 1,736 | 0 | 995 |
| 0f093a1 | 497 | 2,085 | 2,318 | 17,970 | 7,307 |
| 9201c45 | 7,434 | ∞ | ∞ | 11.3 million | ∞ |

**The last run collapsed and failed its check:** 36 brokers were demoted for their disks, 47,166 checkouts failed, and 307 calls returned late, one after
10.2 s. Its logs were not kept, so its trigger is unknown. [decisions/resends.md](resends.md#long-stalls) has the client's amplification, which was fixed afterwards. The
fix was measured only at a quarter of the size.

### Overload

9201c45 on the compact setup committed 96,889/s of a peak of 101,226/s, but with a commit p50 of 1.1 s, a p99 of 9.1 s and 24,904 `UNKNOWN`. Three causes are inferred.
Brokers refused writes while their checkpoints lagged. The queue grew so slowly that the surge was forgotten. And one fast response kept the producer's limit from starting.
All three were changed; **the compact run was not repeated**. With 3 brokers on 8 cores and 44,000/s offered, on the same four machines:

| Design | Commits/s | Commit p50 | p99 |
|---|---|---|---|
| The limit follows the mean response time | 23,700 to 29,900 | 520 to 541 | 1,252 to 1,516 |
| **Chosen:** it also counts the wait for final offsets, and falls by 4 for each slow call | 25,300 to 28,100 | 401 to 426 | 1,122 to 1,188 |

That still misses 1 s. By Little's law the limit is then near its floor. About a tenth of the commits are marked by deferrals, and wait in the brokers' queue a second time
for their offsets. Three other control laws, tried in turn within one run, could not be told apart from the checkpoint stalls of that build.
