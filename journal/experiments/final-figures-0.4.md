# The final figures of release 0.4.0

Unless a row says otherwise, each run had one otherwise idle virtual machine of 32 AMD EPYC vCPUs, JDK 25 and default settings, and passed its history check.
[Performance](../../docs/performance.md) has the commands. The only product change after 459ecf7a is a fix for delayed offset commits. Most runs are shorter than the targets ask, which is 60 s, or 5 minutes for T1, T10 and T23.

## The targets

| | Case | Target | Result | Runs | Commit | Met |
|---|---|---|---|---|---|---|
| T15 | Overload at 2 and 5 times the peak | ≥ 90% of the peak; commit p99 ≤ 500 ms; no `UNKNOWN` | 160,000/s and 400,000/s offered: about 80,000/s commit, commit p99 1.7 s, no `UNKNOWN`, normal latency 4 s later; 20 KB records not run | 1 of 15 s each, on the development machine, with the serial collector | 1c7104f8 | **no** |
| T15 | The same, on the final commit | the same | 140,000/s offered on medium: 59,631/s committed, commit p99 2,556 ms, no `UNKNOWN`. Medium's peak, the recovery, 5 × and large records were not measured | 1 of 30 s | 459ecf7a | **no** |
| T24 | Cold start at 40,000/s | none fails; p99 ≤ 1 s | none failed or was refused; p99 3.2 s, while the load's own cold JVMs lagged | 1, on the development machine | before 9344ed12 | **no** |
| T25 | Replays, and a bulk producer | p99 ≤ 2 × calm | calm 309 ms; replays 182 ms; bulk 10,158 ms, with 1.5 million refusals and 334 leader changes | 1 | 6a12a649 | replays only |
| T26 | 10,000 producers | p99 ≤ 150 ms; flat heap | p99 108 ms, 187 refusals; the heap was not sampled | 1 of 30 s, on the development machine | before 9344ed12 | the latency |
| T3 | Peak on compact | ≥ 200,000/s; ≤ 60 µs; p99 ≤ 150 ms | 85,400–95,600/s for 8 s; 146–151 µs; 360–408 ms. Sustained: 43,000–52,100/s | 3 of 8 s; 3 of 20 s | 459ecf7a; 99a55921 | **no** |
| T2 | 40,000/s on compact | p50 ≤ 10 ms; p99 ≤ 25 ms; ≤ 160 µs | 16–19 ms; 64–170 ms; 303–311 µs | 3 of 15 s | 459ecf7a | **no** |
| T1 | 40,000/s on the stand-in | p50 ≤ 35 ms; p99 ≤ 80 ms; ≤ 320 µs | 151 ms; 716 ms; 445 µs; 330 refusals. The ramp took 45 s instead of 65 s, and the host withheld 179 s in the cluster's 300 s | 1 of 20 s | 459ecf7a | **no** |
| T4 | A serial producer | no slower; ≤ 3 ms over HTTP | 2.4–2.8 ms against 2.3–2.8 ms; HTTP 3.5–3.6 ms | 3 of 4 s; 3 of 8 s on one cluster | 459ecf7a; 6a12a649 | native only |
| T27 | The controllers alone | ≥ 1,000,000/s with a billion keys, on ≤ 5 cores | Empty store, 1,000,000/s offered: 47% committed. A billion keys, 300,000/s offered: 51%, on 5.6 cores | 1 each | 6a12a649 | **no** |
| T5 | Stock producers | ≥ 5 × Kafka | 2.7 × with 600 producers on both; 7.1 × with 1,800 on both; 5.4 × at each system's best count | 3 of 20 s; Kafka with 1,800 once, on another machine | 99a55921 | with 1,800, not with 600 |
| T10 | `failures` on the stand-in | p99 ≤ 800 ms; p99.9 ≤ 1,200 ms; no `UNKNOWN` or refusal | p99 1,008, 717 and 667 ms; p99.9 1,485, 1,097 and 929 ms; 12,310 refusals in the first run | 3 of 100 s | 72018310 | in 2 of 3 runs |
| T10 | The same, [distributed](separate-machines.md#questions-for-release-040) | the same | p99 712, 1,269, 1,397 and 1,284 ms; p99.9 912 to 2,234 ms; 794 refusals in the last run | 2 of 100 s, 2 of 300 s | f7e5e3c2; 6d9062b3 | in 1 of 4 runs |
| T8, T9 | `storm`; `elections` | p99 ≤ 550 ms; ≤ 700 ms | `storm`: 2,018 ms and 249,724 refusals, from the backlog of its onset; its last 15 s had per-second p99s of at most 647 ms. `elections`: 694 ms, no `UNKNOWN` | 1 of 20 s each, after T1 | 459ecf7a | T9 only |
| T11 | One leader is killed; paused | ≤ 300 ms; ≤ 500 ms | 614–844 ms; 938–1,499 ms | 1, distributed | 6d9062b3 | **no** |
| T12 | `handover` | ≤ 0.5 s | about 1.0 s after the last new leader | 1, distributed | 6d9062b3 | **no** |
| T19 | A rack loses power | ≤ 1.5 s | 2.4 s; 3.2 s with two controllers | 1, distributed | 6d9062b3 | **no** |
| T13, T14, T17 | Hanging; quorum lost; degraded | no worse | not measured | | | unknown |
| T22 | Three regions | p50 ≤ 80 ms; a region's loss costs ≤ 2 s | p50 81 ms; longest checkout 23 s, with 4.3 million refusals; nothing lost | 1, on the stand-in | 6a12a649 | **no** |
| T23 | The sale | p99 ≤ 100 ms | 92,764/s commit, 2.0 million fail, and the check fails; 40,000/s pass it at a p99 of 582 ms before the faults | 1 each, distributed | 6d9062b3 | **no** |
| T7 | 200 brokers | 400,000/s | not started, since 60 brokers did not hold that load per broker; 150,000/s pass in the simulator | | | **no** |
| T21 | A billion keys | p99 ≤ 1.5 × an empty store's | 251 against 96 ms after a restart; 8,487 against 79 ms during a rebuild. The checks' results are unknown | 1 each | 99a55921; 6a12a649 | **no** |
| T16 | An hour of failures | flat memory, latency and disk | At 5,000/s, latency, heaps and disks stayed flat, but [the check failed](independent-tests-0.4-final.md) on late answers while other work shared the cores | 1, on 5 cores | dae2772b | **no** |
| T28 | Continuous backup | p99 ≤ 1.2 ×; recovery point ≤ 5 s; promotion ≤ 30 s | p99 90, 137 and 106 ms against 143, 104 and 94 ms, so 1.02 × by the medians; 2.1–2.3 s; 20.0–21.4 s | 3 of 15 s | 99a55921 | yes |
| T29 | Charging | 40,000/s, at a p99 within 100 ms of the gateway's | 40,001/s; p99 254 ms against 200 ms | 1 of 10 s | 6a12a649 | yes |

## The alternating runs on compact

Both versions' nodes and load had the compiler options of 0.4.0. "Wait" is the time for which the host withheld CPU. Latencies are p50 / p99 in ms.

| Run | Version | Wait, s | At 40,000/s | Serial commit p50 | Peak |
|---|---|---|---|---|---|
| 1 | b5d44df6 | 416 | 26 / 52; 351 µs | 2.3 | 35,428/s; 291 / 482; 235 µs |
| 2 | 459ecf7a | 38 | 16.3 / 64; 303 µs | 2.4 | 92,880/s; 126 / 386; 150 µs |
| 3 | b5d44df6 | 11 | 20 / 54; 369 µs | 2.3 | 95,905/s; 139 / 250; 173 µs |
| 4 | 459ecf7a | 8 | 17.4 / 170; 311 µs | 2.5 | 85,384/s; 135 / 408; 146 µs |
| 5 | b5d44df6 | 9 | 25 / 183; 384 µs | 2.8 | 33,707/s; 300 / 550; 229 µs |
| 6 | 459ecf7a | 35 | 19.0 / 107; 305 µs | 2.8 | 95,590/s; 138 / 360; 151 µs |

The p50 and the CPU time fell by about a quarter and a sixth. **The p99 did not improve, and was worse in two of three pairs.** The peak shows no gain against the best run of 0.3.0.
The two slow peaks left two thirds of the cores idle, like [the disk's dips](broker-costs.md). The disk was not sampled.

The baseline, 58e4362, had three runs of the same 15 s at 40,000/s, without keys and with its own JVM options. They were on another machine, and did not alternate with these.
Their p50 / p99 were 154 / 562, 73 / 275 and 67 / 232 ms, at 258, 223 and 199 µs. So 0.4.0 has a quarter of its p50, but takes more CPU, with keys. The baseline's peak and serial commit were not measured.

In the six runs of T10, the host withheld 805, 2 and 2 s from b5d44df6, and 322, 5 and 2 s from 72018310.

## Runs that do not count

`benchmarks/compare --experiments failover` and `scripts/measure-key-store` kill a node themselves. `bench` now fails a run in which a node exits, so both scripts printed `FAILED`, and no details.
The history checks of these three runs are therefore unknown: both runs of T21, and Verdict's failover at 200 checkouts/s. That one had a p99 of 395 ms, a longest checkout of 2,096 ms and no failed checkout.
Kafka passed the same failover with a p99 of 10,797 ms and two failed checkouts.

Both scripts now expect the exit of the node that they kill, and still fail on any other exit or finding. A small failover run then passed. The changed `measure-key-store` has not completed a run.

## Open questions

- A storm's onset still caused a backlog on the stand-in: 7 s in T8's run, and a worst second of 1.9 to 2.6 s in the warm-up of each run of T10, which its figures leave out.
- T22, T25 and T21's rebuild each add writes to a disk that the checkouts already nearly saturate, and each ended in millions of refusals. The disk is the likely cause, but was not sampled.
  They ran before the last changes to the credits.
- At T25's rate of 48,000/s the cluster is at half of its short peak, but at all of its sustained one.
