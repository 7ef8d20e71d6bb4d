# Who drives a commit

## Problem

The producer drove both phases. That took eight messages on cold sockets, let a paused or slow application hold
partitions, and needed a connection from every producer to every controller, with polls on each.

## Options

| Option | Hops until the decision starts | Assessment |
|---|---|---|
| The producer collects the acknowledgements | 3 | The previous path; parent of 44d5e2c |
| A broker drives: it keeps the writes, resends them and asks the shard | 4 | Two layers of retries, and two brokers may drive one attempt. Only its calm path was built: 4b643cc, with `EXPERIMENT_VOTES_VIA_GATEWAY=1` |
| A gateway forwards without state, and the partition leaders vote to the shard | 3 | 44d5e2c. All retries stay in the client. **The path on large clusters**, and with `max.leader.connections=0` |
| The same, but the writes go directly to the leaders | 2 | 64b749a. **The path up to 128 broker event loops** |

In the last two a gateway can be replaced at any time, since resending to it is the same as resending to a leader. The shard
counts votes per gateway, so that a vote that was delayed in a former gateway cannot direct the answer there.

## Measurements

One idle 32-core machine per table, fsync on, and every history check passed. **These are single runs of 8 to 12 s.** Checkout
p50/p99 in ms, and server CPU per transaction.

| Path | 6 brokers, 40,000/s | 6 brokers, peak | 60 brokers, 40,000/s | Load cores there |
|---|---|---|---|---|
| Producer collects (174a19c) | 36/80, 371 µs* | 72,968/s, 227 µs* | 64/93, 467 µs | 6.3 |
| Gateway collects | 39/77, 420 µs* | 72,869/s, 235 µs* | 84/116, 527 µs | 4.2 |
| Gateway and votes | 24/49, 406 µs | 94,328/s, 199 µs | 68/95, 523 µs | 4.3 |

\* The virtual CPUs waited for the host about twice as long in these runs, so part of the difference at 6 brokers is noise.

**Wrong guess:** that a gateway saves server CPU at 6 brokers. With 4 loops each they have 576 connections, which are still
cold at 40,000/s. At 60 brokers the fan-out moved 2 cores from the producers to the brokers. On separate machines, where a
packet costs a broker 55 µs, it was by arithmetic 40% of a broker's packets, and p50/p99 only went from 71/159 to 64/155 ms.
That led to the direct writes, with which the brokers receive three packets per checkout on cold sockets and send one.

The next table compares 14c755e, which has direct writes, with ee0c07c under the same load generator settings. It includes every other
change between them, such as the leadership probes and deferrals; direct writes were not measured by themselves.

| | 6 brokers, 40,000/s | 6 brokers, peak | Serial commit p50 | 60 brokers, 40,000/s | Load cores there |
|---|---|---|---|---|---|
| ee0c07c | 27/46, 360 µs | 77,014/s, 211 µs | 2.7 ms | 70/100, 425 µs | 7.3 |
| 14c755e | 18/52, 380 µs | 90,638/s, 195 µs | 2.3 ms | 67/100, 468 µs | 6.5 |

The virtual CPUs waited two to four times longer in the runs of ee0c07c. The 468 µs equal the 467 µs that 174a19c needed before any
gateway, on another machine. So direct writes appear to return what the fan-out cost, and no more, although they send fewer packets.

200 brokers were not measured, so the limit of 128 is a bound on connections, not a measured crossover.

### Who writes directly

Every producer used to connect to the leaders after 32 writes. With 10,000 producers on 60 brokers, the busiest partition's leader then reached its limit of 15,000 connections, most of which carried a write per minute.
A producer now needs one write per connection in 2 s. With Zipf shares at 120,000 checkouts/s, that selects about 600 producers, which make 70% of the writes (arithmetic).

The gateway was also compared with direct writes in the compact setup, with a switch that changed every 3 or 4 s. Cells are direct; through the gateway.

| Case | Rate | p50 / p99, ms | Servers, µs | Producers, µs | TCP segments |
|---|---|---|---|---|---|
| 2 loops per broker | 40,000/s | 13.5 / 27; 17.4 / 146 | 296; 332 | 96; 66 | 10.1; 9.0 |
| 2 loops, peak | 121,600; 131,000 | 118 / 250; 104 / 190 | 132; 130 | 52; 32 | 5.1; 1.9 |
| 3 loops, peak | 104,200; 117,500 | 140 / 234; 109 / 189 | 159; 154 | 63; 39 | 5.7; 2.4 |

So direct writes still pay below the peak, and the gateway saves the servers nothing even there. Its 8 to 13% come from the producers' CPU, which counts only where they share the brokers' machine.
A choice by the brokers' load was not built, since it would add a hop when a failure's backlog looks like load. [The load of the producers' own event loop](producer-costs.md) now chooses. `max.leader.connections=0` selects the gateway.

## What it costs

[experiments/trade-offs.md](../experiments/trade-offs.md) rejected votes, because a client can no longer answer `ABORTED` by itself once its
writes have left. `commitRecords` never did. For `commitTransaction` the client now asks the shard to abort in the last eighth
of the timeout, so the answer changes to `UNKNOWN` only if a partition and the shard are both unreachable, or the caller is
interrupted. Collecting its acknowledgements instead would take two more hops than before, since only the gateway reaches the shard.

## Changing the gateway

A fixed timeout cannot tell a slow gateway from a slow producer, leader or cluster. So a probe leaves through both connections,
and the standby takes over if the gateway needs more than twice its time plus 150 ms. Two faults were found after it first ran:

- Closing the former gateway looked like the producer's death, and aborted 5 to 7 of 12 flushed transactions. A producer now
  says that it is moving (`DetachProducer`).
- At 240,000/s offered, the commits fell to 42,923/s, where the previous path kept 87,914/s. By reading, each request's timeout was
  fixed when it was sent, so in a growing queue all of them expired and resent their records; changes of gateway resent them
  again. A timeout is now recomputed when it expires, and a measured queue widens the margin.

### Fewer probes

An idle producer sent 8 to 9 packets a second, which was 4,700 per broker with 10,000 producers. It renewed its evidence of the quorums every 0.6 s through both gateways, and acknowledged both answers.
A producer with few commits also probed both for most commits, since its gateway had been silent before the request began.

The standby can win only against an answer that takes over 150 ms. So a routine probe now goes to the active gateway alone. Both are probed when that answer is 100 ms late or
leaves the evidence stale, when a request and the silence are both [50 to 250 ms](producer-costs.md) old, and every 5 s. A call report shares a probe's packet.
The remaining 1.7 probes a second follow from the refusal limit of 2.4 s: evidence that is renewed later would not outlast an election.

## One retry mechanism

`RetryScheduler` replaced the loops for writes, decisions, offsets, admin requests, Kafka producers' requests, producer checks,
offset verifications and epoch changes. Partitions' inquiries keep their own timer, since an open transaction gets no answer.
TCP's estimator, from the mean and deviation, was tried first. One saturated partition among fast ones then got resends, and
completed 68 calls where 200 were possible. The timeout now follows the longest recent response time.
