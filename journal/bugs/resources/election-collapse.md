# Elections on controllers that lack CPU collapsed the cluster (partly open)

**Found by** the benchmarks of 0.2.0 ([account](../../experiments/alternating-runs.md#after-the-resend-budget-elections-overload-the-stand-in)): the backlog of
`workloads/elections` never drained on a saturated machine. With [200 brokers](../../experiments/large-clusters.md), transactions stayed undecided beyond their timeout.

## Cause

The simulator's loops took no time, so it could not show this. With a cost per received message (`SimulatedProcess.setMessageCost`) it does. One shard got 500 checkouts/s
of three votes each, at 350 µs per message, under jitter and disk stalls. From the first forced election on it never committed again, also 18 s after the last one.

| Messages to the controllers in 3 s | Votes | Inquiries |
|---|---|---|
| Before the election | 4,477 | few |
| Just after it | 7,988 | 3,227 |
| 39 s after it | 1,141 | 29,199 |

The earlier inference, repeated votes, is only the **trigger**: the successor reads them in one iteration, misses its heartbeats and is replaced.
**Inquiries sustain** the collapse. Each partition asks for the abort of each expired transaction once per second, without any limit. Once those requests exceed
the shard's capacity, it keeps no quorum and aborts nothing, so they never end. That needs no election and no load: 2,000 transactions of killed producers suffice in the simulator.
It would explain the undecided transactions of the 200 brokers; that run was not repeated.

## Fix

A broker's loop sends votes and inquiries within a window per controller connection (`ShardSender`, `CongestionWindow`). The rest waits on the broker, where a repetition replaces
its queued copy, and obsolete messages are dropped. The controller's loop answers a probe after each half window, and reports iterations of over 100 ms (`BacklogReporter`), which halve it.
While a shard has a backlog, a transaction that has voted gets no speculative inquiry.

What failed on the way:

- **Multiplicative growth after a congestion.** An overloaded simulated shard committed 3,936 checkouts in 36 s, and with additive growth and fewer speculative inquiries 7,259 in 27 s.
- **A threshold of 200 or 300 ms** left 674 and 2,024 `UNKNOWN` in a simulated run that has none with 100 ms.
- **Elapsed time alone as the signal** passed every simulated test, and made real processes worse: 44,387 `UNKNOWN` against 2,906 without the fix.
  Loops that waited for a processor were always late, so the windows stayed at their minimum. An iteration now also needs 20 ms of CPU time to count.
- A window that decisions advance was not built: a shard does not answer an inquiry about an open transaction.

Real processes: 5 controllers, 3 brokers and `workloads/elections` at 10,000/s, with the controllers confined by `taskset` to cores with busy loops, on a machine with much other load.
The two clusters of a pair ran at once on the same cores. One pair each, timed by `bench`; every history check passed.

| Cores of both clusters' controllers | | `UNKNOWN` | Longest call | `NO_QUORUM` refusals | Failed checkouts | Commits/s |
|---|---|---|---|---|---|---|
| 4 | before | 0 | 1.7 s | 11,162 | 1 | 10,421 |
| 4 | after | 0 | 2.3 s | 0 | 961 | 10,378 |
| 2 | before | 1,409 | 9.3 s | 837,695 | 110,445 | 3,825 |
| 2 | after | 0 | 6.3 s | 1,235,161 | 102,275 | 4,395 |

These small clusters recovered without the fix too, once the busy loops ended. Only the simulator showed the permanent collapse.

**Cost:** two messages of wire version 3, a probe per half window, and a few round trips when a burst exceeds a window. While a shard has a backlog, an outcome whose push was lost can take 10 s instead of 5 s.
An older controller gets no window. The effect on the peak rate was not measured.

**Tests:** `ControllerOverloadTest`. Its tests of elections and of expired transactions time out without the fix.

## Many producers

Each producer admits at least 64 calls, so many producers together overfill a slow shard. Also, after an election a broker queued its repeated votes behind its newer ones, although a commit needs the votes of all its brokers.

A broker now repeats votes in their original order. It estimates each shard's backlog by Little's law (`VoteBacklog`), and tells the sender of each further vote for how long to refuse transactions (`ShardOverloaded`).
A lower limit in the producer was not built: it cannot tell a backlog from a failover. Simulated, with 500 checkouts/s and both changes:

| Producers, cost per message, duration | Committed | `UNKNOWN` | Longest call |
|---|---|---|---|
| 20, 650 µs, 12 s, before | 724 | 2,056 | 9.1 s |
| The same, after | 2,339 | 0 | 4.9 s |
| 100, 650 µs, 24 s, before | 793 | 11,207 | 9.1 s |
| 100, 650 µs, 18 s, after | 2,827 | 4 | 9.1 s |

Real processes: five controllers shared one core with busy loops for 30 s, under stalls, jitter and a deposal every 3 s. 100 producers offered 3,000 checkouts/s, and a recorder other than `bench` timed whole calls.
Each row is one run, without a history check. Other load on the machine varied greatly, so the rows **show no gain**. No call took over 9.2 s, and every backlog drained when the busy loops ended.

| Busy loops | Build | Committed | `OVERLOADED` | `NO_QUORUM` | `UNKNOWN` | Longest resolution |
|---|---|---|---|---|---|---|
| 30 | 0.2.0 | 94,511 | 18,340 | 59,633 | 8,978 | 21.7 s |
| 30 | before | 96,653 | 9,524 | 69,134 | 6,151 | 21.5 s |
| 30 | after | 87,593 | 4,969 | 83,130 | 5,770 | 22.2 s |
| 10 | 0.2.0 | 130,502 | 24,764 | 23,792 | 2,404 | 19.1 s |
| 10 | after | 128,152 | 38,276 | 14,728 | 306 | 8.1 s |

**Cost:** one message of wire version 3, and at first [needless refusals after a stall](../transactions/stalled-partition-refuses-unrelated-producer.md).
**Test:** `commitsEveryAdmittedCallOfManyProducersDuringElections`, which failed before.

## Open

- Calls are admitted for the 1 to 2 s before a report, and for a write's round trip after each pause. If a shard loses most of its capacity at once, some of those end as `UNKNOWN`
  (`commitsEveryAdmittedCallAfterASuddenLossOfMostCapacity`, expected to fail). Older clients and commits without votes get no report. Evidence reads, producers' abort requests and stock producers' requests have no window.
- **Tried, and not kept,** against that test's 507 `UNKNOWN` of 6,000 calls: a producer limit of 8 instead of 64 left 503, and a report after 0.5 s instead of 1 s left 368.
  A report after 0.3 s, with a third of the target backlog, left 283, and refused 1,183 calls at half the capacity, where all commit today.
- Severely starved controllers still cause late resolutions and `NO_QUORUM` refusals (`resolvesInTimeWithLessCapacityThanAnIdleClusterUses`, expected to fail). An idle simulated controller receives
  about 400 messages per second, which saturate it at 2.5 ms each. After the load, a resolution took 1.3 s at 1.4 ms, 8.3 s at 2.5 ms and 20.6 s at 3 ms. At 5 ms it took over 29 s
  without any load, so no admission control can bound it.
- On the stand-in at 40,000/s and 27 cores, [three runs](../../experiments/cost-of-the-fixes.md#elections-with-too-little-cpu) had no failed checkout, `UNKNOWN` or refusal. Only one of three runs without the fix had any,
  so that is weak evidence. A cold start into load has [its own account](cold-start-into-load.md).
