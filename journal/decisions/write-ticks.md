# Ticks for writes

## Problem

[Pacing](event-loop-pacing.md) made every event loop wait between its iterations, and [the WAL](fsync-spacing.md) between its fsyncs. A checkout waited at each of
its eight hops, and each wait merged only what arrived in that half millisecond. So most packets carried one or two writes, and each iteration ran all of the loop's code with cold caches.

## Decision

Writes wait once, where they enter the cluster. A busy partition leader holds native producers' writes until its next **tick** (`TickQueue`).
Ticks are multiples of 4, 8 or 16 ms on the wall clock, so a checkout's three writes leave their leaders at the same moment. The appends, fsyncs, votes, decisions and
fetch responses then form batches without further waits. So a loop with ticks iterates up to 16 times per tick, at least 0.4 ms apart, and its fsyncs are not spaced.

| Rule in `LoopPacer` | Reason |
|---|---|
| Ticks start at 1,500 writes/s per loop, or at 500 under contention | Below that a tick merges too few |
| Consecutive writes of one connection count once | A serial producer never waits, however wide its transactions are |
| A flush waits only behind a held write of its own connection | Transactions with three flushes waited for three ticks: see [the other interfaces](../experiments/transport-cost.md#other-interfaces) |
| Writes above 8 KiB do not count | They fill packets by themselves. A simulated overload with 20 KB records that missed its p99 prompted this rule, but that was no evidence: half of its seeds miss it without ticks |
| Contention doubles the tick, until it collects 24 writes | Longer ticks cost latency, so they need scarce processors |
| A long round trip between nodes counts as contention, for ticks of up to 4/3 of it | On 60 separate machines a hop took 7 to 12 ms while the loops found free processors, so at 1,000 writes/s no loop had ticks. This rule is not yet measured there |
| Ticks end when contention makes an iteration half as long as one | They then merge nothing, and delay each write by a further iteration |
| The contention factor of the iterations is 4, not 15, for the first 0.25 ms of wake-up delay | All loops wake at the tick, which inflates the measured contention |

Nothing depends on the clocks' agreement. Skewed clocks only make a checkout wait for the latest of three ticks, and the controllers' batches smaller.

## Measurements

Five cores of a shared machine, JDK 25, one controller, and one event loop per node. A temporary switch changed the variant every 4 or 5 s within one run, twice for each row.
CPU is in µs per checkout, without the compilers. Latency is the median of the seconds' p50 / p99 in ms. Every history check passed.

| Setup | Variant | Latency | Servers | Consumers | Packets between nodes |
|---|---|---|---|---|---|
| 3 brokers, 6,000/s | no ticks | 6.3 / 10 | 274 | 85 | 2.9 |
| | 2 ms, with the former pacing | 7.0 / 12 | 259 | 86 | 1.9 |
| | 4 ms, with the former pacing | 7.5 / 12 | 233 | 74 | 1.1 |
| | **4 ms, iterations of 0.25 ms, unspaced fsyncs** | 5.8 / 10 | 231 | 69 | 1.2 |
| | 8 ms | 8.9 / 14 | 198 | 46 | 0.8 |
| 12 brokers, 7,000/s | no ticks | 9.3 / 23 | 382 | 55 | 6.6 |
| | 8 ms, iterations of 0.25 ms | 9.7 / 17 | 291 | 45 | 2.6 |
| | 16 ms, iterations of 1 ms | 16.8 / 27 | 241 | 35 | 1.5 |
| 18 brokers, 12,000/s, contended | no ticks | 52 / 91 | 227 | 30 | |
| | the rules above, with a factor of 15 | 44 / 72 | 211 | 34 | |
| | a factor of 4 for all of the delay | 32 / 52 | 213 | 30 | |
| 12 brokers, 11,000/s, delays of 0 to 50 ms | no ticks | 287 / 367 | 238 | 8 | |
| | 4 ms | 283 / 352 | 253 | 9 | |
| | 16 ms | 285 / 362 | 211 | 10 | |

Random delays spread a tick's packets over time, so a short tick then costs CPU. A long one still limits the number of appends.

### On one saturated machine the gain is lost

The full setups at 40,000/s on an idle 32-vCPU machine (AMD EPYC), with the same switch. Each cell is one interval of 3 or 4 s: p50 in ms, the servers' µs, and the machine's TCP segments per checkout.

| Setup | No ticks | Ticks, 16 iterations each | 8 iterations each | 8 ms |
|---|---|---|---|---|
| Compact, 3 loops per broker | 17.9, 299, 10.2; 17.3, 322, 10.4 | 22.4, 305, 9.4; 18.6, 325, 9.9 | 19.6, 313, 9.7 | 26.9, 335, 9.0 |
| Compact, 2 loops | 12.5, 285, 11.6; 15.5, 325, 11.6 | 12.7, 292, 10.5; 13.5, 296, 10.1 | 12.5, 250, 10.0 | 15.6, 248, 9.3 |
| Compact, 1 loop on every node | 16.1, 203, 8.4 | 14.9, 199, 8.0; 13.1, 210, 8.0 | | |
| Stand-in | 68.6, 403, 12.0 | 64.0, 404, 11.7 | 81.4, 383, 11.6 | |

**The guess that the gain would grow with the cluster was wrong here.** Contention had already lengthened the iterations, so there was little left to merge: 7.3 of the segments are the producers' writes, their
answers and their acknowledgements. Ticks pay where the loops would otherwise iterate often, which is on machines of their own.
The stand-in also fell behind by 7 s at the end of its ramp in that run, while its compilers were busy. So did three later runs of that version. The full contention factor, which leaves the compilers their processors, now returns above 0.25 ms of delay, and the shortest iteration rose from 0.25 to 0.4 ms.

With that, 14 cold brokers on five shared cores got a ramp to 11,000/s. The worst p50 of a sampled second was 3,162 and 108 ms with ticks, and 283 and 189 ms without; with the limit of 1 ms it had been 397 against 172 ms.
These runs are too noisy to convict the ticks. But ticks gain nothing on a saturated machine, so such a loop now has none, and behaves as before.
