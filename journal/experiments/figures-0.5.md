# The speed work of release 0.5.0, at full size

Each comparison alternated two commits on one otherwise idle virtual machine of 32 vCPUs, with JDK 25 and default settings. Every run that finished passed its history check, unless a row says otherwise.
[Where the time goes](where-the-time-goes.md#before-the-speed-work-of-release-050) has the starting point, and [Separate machines](separate-machines.md#questions-after-release-040) the runs on 60 brokers with a network. Times are in milliseconds.

## The targets

| Case | Target | Result | Met |
|---|---|---|---|
| `failures`, with the storm's onset | p99 ≤ 700; p99.9 ≤ 1,100; no refusal | Separate machines: 2 of 3 runs, as against 1 of 2 for 0.4.0. One machine: below | **no** |
| A handover of 3 s | no refusal; the last answer after 500 | 65 nodes on one machine: 554,000 refusals, against 753,000 | **no** |
| A stall, a broker's failure and a zone's loss | no failed checkout | [60 to 217 failed](../decisions/credit-feedback.md#results), against 0 to 2,158 | **no** |
| A sale on six brokers; a cold start | none fails | The sale passed before the work, and was not repeated. The cold start on five cores still collapses | **no** |
| Overload; a bulk producer | commit p99 ≤ 500; p99 ≤ 2 × calm | 530 to 614, as before. [On four nodes](../decisions/disk-queue.md), 134 to 155 instead of 4,700 to 13,700, and at full size within twice the calm p99 in two of three runs | **no** |
| 10,000 producers with bursts | none fails | 7 to 44,940 failed, against 12,822 to 229,371 | **no** |
| The peak in memory | 200,000/s at 60 µs | 165,000/s at 101 µs on the fastest host before the work. The brokers' loops then [gained 1 to 5%](cache-misses.md) | **no** |

## Faults in the warm-up, by themselves

`scripts/summarize-benchmark 5+60 workloads/failures-onset --set duration=60s`, three pairs:

| Commit | p50 | p99 | p99.9 | Refusals | Partition leader changes | Server CPU |
|---|---|---|---|---|---|---|
| 9c26ec6e | 412; 403; 401 | 1,096; 1,513; 1,356 | 1,448; 1,855; 1,748 | 41,426; 194; 1,165 | 167; 267; 199 | 483 to 488 µs |
| ba9c8e92 | 389; 403; 387 | **839; 816; 809** | **1,068; 1,036; 1,071** | **0; 0; 0** | 67; 75; 67 | 486 µs |

The worst seconds of ba9c8e92 were the onset, with a p99 of 1,040 to 1,114, and a broker's pause, with 1,171 to 1,393.

## All changes together

The same command ran on another host, followed by one handover on the same cluster. The commit cb9e4784 is 5b9496a9 before its formatting. **Only the first pair is usable**, because the host withheld 4 to 10 cores from the others.

| Run | Version | Withheld, s | p50 | p99 | p99.9 | Refusals | Failed; `UNKNOWN` | Server CPU | Handover: refusals; last answer |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.4.0 | 6 | 398 | 1,729 | 2,079 | 14,648 | 0; 0 | 490 µs | 752,507; 6,864 |
| 2 | cb9e4784 | 3 | 426 | 1,183 | **2,812** | **83,771** | 0; 0 | 475 µs | 554,008; 4,410 |
| 3, 4 | both | 3,189; 2,407 | timed out | | | | | | |
| 5 | 0.4.0 | 1,442 | 25,625 | unbounded | | 15.8 million | 781,894; 2,413 | 953 µs | 3.3 million; 2,008 |
| 6 | cb9e4784 | 1,428 | 19,202 | unbounded | | 21.9 million | 665,550; 0 | 736 µs | 3.2 million; 3,363 |

**Run 2 is worse than every run of ba9c8e92, so a later change may have undone the warm-up's gain.** Its refusals and its worst second, with a p99 of 4,162, fell into the onset. It had 207 leader changes, and its fsyncs took 3.0 ms at the median instead of 1.5.
The candidates are the credit rule, the demotion of slow processors, the spread checkpoints, and the host.

Three shorter runs on the development machine, otherwise idle, did not repeat it. 1e7efc65 has every speed change but the credit rule.

| Commit | Measured | p50 | p99 | p99.9 | Refusals | Partition leader changes | Server CPU |
|---|---|---|---|---|---|---|---|
| 29face07, the final product | 40 s | 388 | 798 | 1,023 | 0 | 101 | 468 µs |
| 1e7efc65 | 20 s | 391 | 1,023 | 1,336 | 0 | 66 | 498 µs |
| 29face07 | 20 s | 373 | 587 | 650 | 0 | 0 | 488 µs |

So the onset either ends within a second or causes refusals, and the final code lacks three usable pairs with release 0.4.0.

## 10,000 producers, and a bulk producer

Three pairs alternated release 0.4.0 and 4b96e4f9, which has the final product. The host withheld 13 to 191 s from a run of both cases.
The first case is `many-producers-bursts` on 5+12 nodes in memory. The second is `replays` on 3+6 nodes on the disk at 40,000/s, with only its bulk producer, for 12 of 22 measured seconds.

| | 0.4.0 | 4b96e4f9 |
|---|---|---|
| Bursts: failed checkouts | 166,419; 229,371; 12,822 | 44,940; 7; 7,142 |
| `UNKNOWN` | 0; 64; 0 | 0; 0; 0 |
| Refusals, millions | 15.8; 16.8; 2.7 | 6.8; 0.9; 3.5 |
| p50 | 3,305; 14,426; 351 | 384; 68; 180 |
| History check | **failed** twice, with stalled readers | passed |
| Beside the bulk producer: p99 | 131; 1,401; 958 | **1,057**; 171; 83 |
| The calm p99 | 88; 232; 92 | 95; 108; 60 |
| Refusals | 0; 11,908; 0 | **32,085**; 0; 0 |
| The bulk producer's rate, MB/s | 106; 65; 103 | **20; 14; 12** |

The bursts fail fewer checkouts in every pair, but still some. The bulk producer is within twice the calm p99 in two runs instead of one, and the cause of the bad run is unknown.
**That costs the bulk producer four fifths of its rate or more,** also where release 0.4.0 once carried both.

## Writes through the gateway

On 3+6 nodes in memory, three pairs compared direct writes with `max.leader.connections=0`. The two commits, 9c26ec6e and ba9c8e92, differ only in the warm-up.

| | Direct | Through the gateway |
|---|---|---|
| 40,000/s: p50 | 10.8; 10.7; 10.6 | 11.1; 10.7; 10.6 |
| Its p99 | 22.3; 22.1; 23.5 | 22.8; 19.2; 18.8 |
| Its server CPU, µs | 276; 258; 253 | 278; 261; 255 |
| Its load's cores | 7.4; 7.3; 7.1 | 6.1; 5.6; 5.5 |
| Peak, commits per second | 124,900; 140,900; 133,000 | 144,400; 143,600; 151,100 |

The extra hop would cost 25 to 40 ms under the storm, so [only producers on a saturated event loop](../decisions/producer-costs.md) take it.

## What stands in the way

- **65 nodes leave one machine 5 idle cores,** and their loops wait for a processor half as long as they run. A backlog then drains slowly, and a host that withholds four cores halves the throughput of either version.
- **Under `failures`, the typical checkout takes 1.6 times its limit,** because a delayed message holds back later ones. The slowest 1% wait 160 to 280 ms for earlier transactions of the failed node.
- **A slow host still sets the tail on separate machines.** The new rule sees a processor that needs more CPU time, but not time that the host withholds.
- **Impatient callers double the load during a stall,** and a producer cannot tell their calls from a surge.
- **At the peak, a broker's loop waits for memory in about 20 stages,** of which none dominates. The controllers' path was not profiled.
