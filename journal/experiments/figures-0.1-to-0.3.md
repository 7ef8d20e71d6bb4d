# The published figures of releases 0.1 to 0.3

This is the text of `docs/performance.md`, and the measurements of `docs/sizing.md`, before release 0.4.0. [The final figures of 0.4.0](final-figures-0.4.md) replace them.

Every Verdict run here has fsync on, three replicas and default server settings, and passed its history check unless stated. Latency is
[checkout latency](../../docs/benchmarking.md#the-report), in milliseconds: from the intended start until the checkout is known as committed and
delivered to stock Kafka consumers. The workload is `workloads/checkout`: 40,000 checkouts per second from 600 producers,
on 2,000 partitions, each with an idempotency key.

## Release 0.3.0 beside 0.2.0

Only this section measures release 0.3.0, at [commits shortly before it](cost-of-the-fixes.md). The ranges cover three alternating runs of 15 to 60 s on [one machine](#one-machine).

| Case | Figure | Release 0.3.0 | Release 0.2.0 |
|---|---|---|---|
| Compact, 40,000 checkouts/s | p50; p99 | 20–29; 103–281 | 17–55; 73–843 |
| | Server CPU each | 373–393 µs | 335–373 µs |
| Compact, 600 serial stock producers | Transactions/s | 4,745–5,061 | 5,036–5,114 |
| | p50; p99 | 117–125; 143–159 | 116–118; 140–153 |
| | Server CPU each | 1,813–1,927 µs | 1,575–1,634 µs |
| Stand-in on 27 vCPUs, `elections` | p50; p99 | 423–427; 965–1,176 | 407–2,210; 886–22,069 |
| | Failed checkouts | none | 537 in one run, none in two |
| Stand-in on 32 vCPUs, `failures` | p50; p99 | 414–1,318; 1,358–7,852 | 416–454; 988–10,994 |
| | Refusals; `UNKNOWN` | 0 to 5.0 million; none | 0 to 2.1 million; 4,450 in one run |

**Give controllers cores of their own.** If they lack CPU during elections, [calls can be refused or end as `UNKNOWN`](../bugs/resources/election-collapse.md#open).

## 60 brokers on separate machines

These figures are of release 0.2.0, at commit fc3ab6c, on JDK 25: 5 controllers of 8 cores, 60 brokers of 2 cores in three racks, and 15 machines for the
[load](../../docs/benchmarking.md#several-processes-and-machines). The machines are virtual. Their network takes about one core of each, and a round trip 2 to 3 ms.
Without any fault the p99 varied between 133 and 357 ms, so small differences mean nothing. The [journal](fault-isolation-results.md) has each case's stages.

| Without faults; three alternating runs of 60 s | p50 | p99 | Server CPU per checkout |
|---|---|---|---|
| Release 0.2.0 | 70–79 | 133–357 | 708–734 µs |
| Release 0.1.1 | 75–89 | 148–188 | 656–665 µs |

Each of the following is one run. The names are [workloads](../../docs/fault-injection.md#schedules), which `scripts/measure-targets` runs on one machine.

| One slow machine | p50 / p99 from 2 s after the onset | Before the fault |
|---|---|---|
| A broker sends 200 ms late | 97 / 399; release 0.1.1: 387 / 856 | 99 / 307; 85 / 303 |
| A controller does | 106 / 299; release 0.1.1: 461 / 688 | the same |
| A broker or a controller loses 5% of its packets | 92–105 / 270–297 | 99 / 307 |
| A broker runs 10% of the time, pauses every 5 s, or loses its link to a controller | 77–99 / 187–231 | 78 / 179 |
| One node is 200 ms late while another has such a fault, or stalled disk reads | 72–244 / 182–950 | the same |
| 40 producers send 200 ms late; the other producers' checkouts | 76 / 159 | the same |

At the onset of these faults the longest checkout took 0.4 to 2.5 s, and 5.9 s for a failed link between a broker and a controller.

| Failure | Result |
|---|---|
| 300 ms disk stalls and 50 ms of jitter on every node (`storm`) | p50 408, p99 587; no leader changes |
| The same, with elections every 3 s (`elections`) | p99 770 |
| The same, with a node killed or paused every 10 s (`failures`, 5 minutes) | p99 992, p99.9 1,302, no refusals; release 0.1.1: 2,065, 2,652, 4,513 refusals |
| One leader is killed; paused (`leader-failure`) | longest checkout 549–659; 565–836 |
| A transaction hangs on 28 partitions (`hanging`) | readers pass it after 159–258, with [exceptions](../../docs/guarantees.md#6-no-hanging-transaction) |
| No shard decides for 3 s, then the leaders change (`handover`) | the last pending call is answered 2.7 s later; no refusals |
| The controller majority is lost, and returns (`quorum-loss`) | refusals after 2.3 s; the last answer 3.1 s after the return |
| A rack of 20 brokers loses power | longest checkout 4,456; worst p99 of a second during its return 807 |
| Three sites are 20 ms apart, and one loses power | p50 181 before; longest checkout 6,423, and nothing lost |

## One machine

The **compact** setup has 3 controllers, 6 brokers and the load on one 32-vCPU virtual machine. These are single runs of 8 to 20 s, at commit 50440ed, before release 0.2.0.
[Sizing](#a-billion-keys) has its latency with a billion keys.

| Compact | Result |
|---|---|
| 40,000 checkouts/s | p50 19, p99 71 |
| One serial producer | commit p50 1.5 |
| Peak | 119,900/s at p99 211, and 146 µs of server CPU each |
| 160,000/s offered | 76,500/s commit, at a commit p99 of 1,349; the rest is refused |

```sh
scripts/measure-targets compact
scripts/summarize-benchmark stand-in workloads/single-faults
```

The **stand-in** has all 65 nodes on that machine, which they nearly saturate. The second command gives it 23 faults in turn. Its [three runs](single-faults.md)
alternated with those of release 0.1.1, one of which is left out here because the machine's host was overloaded.

| Stand-in | Release 0.2.0 | Release 0.1.1 |
|---|---|---|
| No fault: p50; p99 | 49–54; 100–105 | 56–62; 83–91 |
| A broker sends 200 ms late: p50 | 55–76 | 578–582 |
| A controller does | 56–**2,474** | 651–659 |
| A leader pauses: longest checkout | 494–668 | 1,360–1,671 |
| A leader is killed | 424–766 | 545–1,016 |
| A rack loses power | 1,761–3,473 | 1,655–1,966 |
| A live producer leaves a transaction open | 147–764 | 10,090–10,180 |

## Where release 0.2.0 is slower than 0.1.1

Of these cases, only `elections` was [measured for release 0.3.0](#release-030-beside-020).

| Case | Effect |
|---|---|
| Shards change their leaders while the controllers lack CPU | On the stand-in, a slow controller's handover left a backlog of seconds in two of three runs. `elections` halved the throughput in all three runs. In the longest, the backlog never drained during two minutes of further faults: 2.3 million checkouts failed, and the history check reported 96 late answers. Release 0.1.1 failed none in its one run. **Give controllers cores of their own.** |
| 200 brokers and 6,000 producers | In [two runs](large-clusters.md) with other than default settings, the controllers saturated and the history check failed its time limits. The better run carried 65,000 checkouts/s; release 0.1.1 carried 99,700, and failed its check too. |
| A cold start straight into load | With 18 nodes on 8 cores, the first 24 s have a p50 of 0.4 to 6.4 s, against 0.3 to 1.6 s. Raise the load over a minute. |
| A healthy broker is briefly slow | It loses its leaderships, which delays some checkouts by up to 1.4 s. |
| All shards return from an outage | The last answers take 2.7 to 3.1 s, against 0.6 to 1.4 s. |
| A rack loses power | The longest checkout took 4.5 s, against 2.9 s, mostly until consumers found the new leaders. |
| Separate machines | A checkout takes 9% more server CPU. |
| 1,800 stock producers saturate a small cluster | In some runs a broker lost its leaderships, which halved the throughput until they returned. |

## Beside Apache Kafka 4.4.0

`benchmarks/compare-libraries --brokers 3 --duration 12` runs 3 controllers, 3 brokers and the client on one machine, here of 8 vCPUs. Kafka does not fsync.
The ranges cover three alternating runs, of [commits](kafka-comparison.md) shortly before fc3ab6c (release 0.2.0).

| Case | Kafka | Verdict |
|---|---|---|
| A Java transaction on three topics, p50 | 14–21 | 1.4–3.2 with `VerdictKafkaProducer`; 109–113 with `KafkaProducer`, or 16–19 with `retry.backoff.ms=10` |
| A Python transaction, p50; with consumer offsets | 60–73; 111–125 | 5–22; 6–13 |
| Streams with `exactly_once_v2`, records/s | 41,000–61,000 | 31,000–67,000 |
| An exactly-once Connect source, records/s | 72,000–102,000 | 15,000–18,000, or 88,000–99,000 with `producer.retry.backoff.ms=10` |
| MirrorMaker 2, records/s | 224,000–325,000 | 263,000–314,000 |
| Writing 4 million records of 1 million keys; then compacting them | 8.7–10.3 s; 4.3–6.8 s | 4.9–7.0 s; 8.0–8.8 s |

`benchmarks/compare-libraries --experiments charge --duration 10` charges 40,000 orders per second through a gateway of 200 ms, with 0.1% of its calls at 3 s. With 3 controllers, 6 brokers and
the clients on one machine of 32 vCPUs, today's `AtMostOnceConsumer` keeps up and charges each order once. From an order's arrival to the end of its charge, the p50 is 218 ms and the p99 is 240 to 250 ms in three runs.

## Measured only for release 0.1

### The checkout on Kafka

`benchmarks/compare` runs both systems on the compact setup and draws the charts. Kafka runs the same records without
keys, from serial stock producers, [tuned](kafka-comparison.md) and by default without fsync. Its runs
were on the same kind of machine as Verdict's, but did not alternate with them.

| System | Peak txn/s | Server CPU each |
|---|---|---|
| Kafka, 150 producers | 1,549–1,744 (2 runs) | 12.8–13.1 ms |
| Kafka, 600 producers | 1,268–1,664 (2 runs) | 12.8–14.6 ms |
| Kafka with fsync, 600 producers | 297 (1 run) | 60 ms |

![Checkout p99 against throughput](latency-throughput.svg)

Verdict's points are open-loop runs of `workloads/checkout`, of 10 to 60 s. Each peak is that system's best closed-loop run.

![The longest checkout of each second, while one broker is paused and another killed](latency-failover.svg)

At 200 checkouts/s, a broker's pause of 10 s delayed Kafka's checkouts by up to 12.9 s and failed 6; a kill delayed
them by 5.5 s. Verdict's took 2.0 s and 0.21 s, and none failed. Stock clients had `request.timeout.ms=2000` on both.

### Other traffic

Compact setup, at 40,000/s unless stated, one run of 15 s each on a warm cluster. No checkout failed.

```sh
cd workloads/breadth && ../../scripts/summarize-benchmark compact reference,lookups,hot-key,burst
```

| Workload | Change | p50 ms | p99 ms | Server CPU each |
|---|---|---|---|---|
| `reference` | none (3 runs) | 31–36 | 97–148 | 362–381 µs |
| `burst` | from 20,000/s to 80,000/s, which is above the peak, for 5 s | 210 | 1,121 | 329 µs |
| `hot-key` | one stock key | 52 | 129 | 359 µs |
| `uneven-producers` | Zipf shares | 26 | 141 | 375 µs |
| `large-transactions` | 1 to 1,000 records of 50 bytes, 400/s | 5.7 | 17 | 4.6 ms |
| `large-records` | 50 bytes to 1 MB, 200/s | 15 | 51 | 18 ms |
| `slow-transactions` | 1 s between flush and commit | 1,047 | 1,169 | 389 µs |
| `redeployment` | 600 producer replacements per 10 s; 2,119 calls returned `UNKNOWN` and were retried | 30 | 135 | 387 µs |
| `readers` | three readers | 46 | 144 | 354 µs |
| `lookups` | 10,000 lookups/s | 34 | 100 | 382 µs |
| `checkout` | `verdict consume` replays 30 MB/s for 25 of 64 s, after the page cache is evicted | 26 | 151 | 366 µs |
| `checkout` | mutual TLS, for 30 s; the load uses 8.0 cores instead of 6.5 | 41 | 186 | 379 µs |

| Setup | `cluster start` | Restart with 2,000 empty partitions |
|---|---|---|
| compact | 3.9 s | 4.5 s |
| stand-in | 12.7 s | 11.5 s |

## Large clusters

No run on 200 brokers has passed its history check, and release 0.3.0 has not run at that size. These figures are of commit 50440ed, before release 0.2.0.
With 20,000 partitions and 6,000 producers, on machines that receive at most 58,000 packets/s,
the controllers' network became the limit at about 65,000 checkouts/s. Beyond it their leaderships kept moving, and resolutions and readers exceeded their time limits.
With ten shards and eleven event loops per controller, that limit came at 5,000/s. [The journal](large-clusters.md) has the settings and figures of both runs.

## Keys and outcomes

These measurements predate release 0.3.0. [Performance](#release-030-beside-020) compares its latency and CPU time with those of 0.2.0.

### A billion keys

```sh
scripts/measure-key-store generate /tmp/store 1000000000   # 35 GB, 3 minutes
scripts/measure-key-store run /tmp/store key.store.memory.mib=256
scripts/measure-key-store run empty key.store.memory.mib=256
```

This runs 40,000 checkouts/s on 3 controllers and 6 brokers, and then kills a controller and erases its disk. The filters are five times the key memory,
and start cold. All nodes shared one machine of 32 vCPUs (JDK 17), its disk and its page cache. The figures are the checkout's p99 in three
alternating runs, whose history checks passed.

| Phase | Empty store | A billion keys |
|---|---|---|
| Steady, in the median second | 45 to 51 ms | 58 to 89 ms |
| The worst second of the failover | 162 to 365 ms | 303 to 1,720 ms |
| The first minute of the rebuild | 60 to 71 ms | 261 to 1,624 ms |

The rebuild took 111 to 120 s, at about 300 MB/s. Between separate machines, in one run with 500 million keys under that load, it used 174 to 194 MB/s
of a network that carried 215.

The remaining measurements ran three controllers and the load in one JVM, without brokers and before stores were compressed. Run one by its class name:

```sh
mvn -Dquick -pl server -am test -DargLine=-Xmx3g -Dtest=OutcomeStorageMeasurement
```

### A billion outcomes and a million producer ids

This is one run on 4 low-priority vCPUs of a busy machine (JDK 17, 2 GiB heap).
`OutcomeStorageMeasurement` applies the billion outcomes (600 producers, 1% aborts) directly to one
shard, without replication. Each of the million producers opens, commits once and closes through the
cluster.

| | A billion outcomes | A million producer ids |
|---|---|---|
| Disk per controller | 113 MB | 269 MB |
| Heap | 9 MiB throughout | 137 to 216 MiB for all three nodes, including log caches |
| Snapshot | 64 KB | not measured |
| Random lookup, p50 and p99 | 0.3 ms and 1.5 ms, from the store | 0.4 ms and 2.9 ms, over TCP |
| First answer after the leader's node stops | not measured | 53 ms |

### 120,000 commits at once

`CommitBurstMeasurement` sends them, with keys, to a store that starts empty.

| Transactions | First round, cold JVM | Five later rounds |
|---|---|---|
| Undecided | 2,630 ms | 505 to 851 ms |
| Already committed | 435 ms | 177 to 277 ms |
