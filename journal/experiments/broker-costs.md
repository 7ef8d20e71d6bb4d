# A broker's cost per checkout, and the dips of the peak

T3 asks for 200,000 checkouts/s at 60 µs of server CPU, and T2 for 160 µs at 40,000/s. **Both are missed.** The changes below save 2 to 3% of the servers' CPU at
40,000/s on the compact setup, and about 8% at its peak. The disk limits a sustained peak before the processors do.

## The dips are the disk's

[The peak](redesign-against-0.3.md) fell from about 100,000/s to between 29,000 and 54,000/s in every run. Six runs of 40 s sampled the machine each second: 32 vCPUs, one virtio disk,
ext4 without a journal, commit a0e45a42. Three of them had checkpoints 3.3 times as far apart. All six dipped, after 19 to 31 s.

| Typical seconds | Before the dip | In the dip |
|---|---|---|
| Checkouts/s | 80,000–120,000 | 17,000–57,000 |
| Written to the disk | 700–1,700 MB/s | 310–610 MB/s |
| Requests in the disk's queue | 3–20 | 19–90 |
| Flushes/s | 1,000–3,000 | 100–200 |
| Cores waiting for the disk | 1–3 | 7–18 |

The disk delivers less with a longer queue, so the cause is outside the machine: probably its host absorbs 10 to 20 GB, and then writes at its own disk's rate. That was not confirmed without Verdict.
A checkout writes about 10 kB, so 500 MB/s carry 50,000/s. At 40,000/s the cluster writes 355 to 390 MB/s.

**Wrong guesses:** checkpoints, key compaction and collections. The rarer checkpoints halved the disk's requests and dipped just the same. No thread's CPU time rose when a dip began.

Of those 10 kB, 2.7 are the values on three replicas, and about 1.4 their headers, keys and markers. [The WAL](../decisions/shared-wal.md) doubles both. Snapshots, partial blocks, inodes and the controllers are the rest.
So T3 needs 2 GB/s, and 540 MB/s for the values alone. Only a log that is never sorted into segments would write less than half. It would make a replay read one block per record,
and retention per topic would rewrite it anyway. Packed headers would save about 9% by arithmetic, and need a new disk format. Neither was built.

## Method

`scripts/compare-brokers` runs a different build on each of three brokers of one cluster. Each broker has one event loop, 111 leaderships, 600 producers and a 1 GiB heap, like one loop of the compact setup.
These runs shared five cores of a busy machine, on JDK 25. The same build cost 61 to 109 µs in different runs, but brokers of one run agree within about 5%.
In one run of about twenty, one broker led half as many writes as the others, which its `write` and `fetch` stages showed. Every history check passed.

The cells are per checkout, for all brokers, from one run each. "Before" is the same commit without the changes below.

| Stage | Closed loop, 32,000/s, µs: before | After | 6,700/s, µs: before | After | 6,700/s, bytes: before | After |
|---|---|---|---|---|---|---|
| The leader's write | 7.1 | 5.0 | 10.7 | 8.0 | 5,600 | 4,300 |
| Sending appends | 1.9 | 1.9 | 2.6 | 3.2 | 1,100 | 1,000 |
| Followers | 6.4 | 5.5 | 11.2 | 11.0 | 2,700 | 2,500 |
| Acknowledgements, and applying on the leader | 6.6 | 5.7 | 8.2 | 8.7 | 1,800 | 1,700 |
| Votes, outcomes and markers | 5.4 | 4.6 | 7.5 | 7.1 | 800 | 900 |
| Fetches | 4.7 | 4.3 | 17.9 | 15.9 | 7,200 | 7,100 |
| The WAL's thread | 5.1 | 4.5 | 23.3 | 19.7 | 0 | 100 |
| Segments, checkpoints and snapshots | 8.2 | 8.6 | 10.6 | 10.4 | 1,100 | 1,100 |
| The kernel, on the event loop | 12.3 | 13.3 | 39.5 | 39.1 | | |
| Decoding | 2.3 | 2.4 | 6.6 | 6.2 | 5,400 | 5,700 |
| The rest: transport, gateway and timers | 9.3 | 9.7 | 36.3 | 40.1 | 2,900 | 3,000 |
| The collector | 1.0 | 0.7 | 0.7 | 0.1 | | |
| **Total** | **70.3** | **66.2** | **175** | **170** | **28,700** | **27,300** |
| The compilers, 40 s after the start | 4.3 | 3.7 | 11.1 | 11.6 | | |

The bytes are from the uneven run, in which these two brokers led more than their share.

## Each change alone

Each pair is the parent and the change in one run, in µs of the stage that it affects.

| Change | Stage | Runs |
|---|---|---|
| A follower prefetches and applies its staged entries in one pass. This replaced `TailBuffer` | Followers | 9.9 → 8.5; 8.2 → 6.7 and 7.0; at 10,000/s 11.0 → 11.0 |
| A write allocates no lambda, wraps no buffer, and reads no clock. An outcome finds its transaction once | The leader's write | 8.1 → 5.4; 7.3 → 5.3; 9.9 → 6.7 |
| A response copies its batches without concatenating them (`BatchList`) | Fetches | 5.0 → 4.1; 5.0 → 4.1; 6.8 → 6.0 |
| With [ticks](../decisions/write-ticks.md), a leader's appends wait for the fsync that the node's followers need anyway | The WAL's thread, at 6,700/s | 22.1 → 17.1 and 17.2; 25.2 → 19.6; 25.1 → 19.0 |
| The WAL encodes into a direct buffer | The WAL's thread | 19.6 → 20.2; 19.0 → 18.0; with 500 kB records 2,121 → 1,865 |
| Retained votes are scanned twice per round trip instead of three times | Votes | 2.6 → 2.2; 2.4 → 1.4 |

The shared fsync did not change the median latency: 6.0 ms before, and 5.7 ms after, in one run each. It does not apply without ticks, or where the leader is needed for a majority. A serial producer's commit p50 was 2.3, 1.7 and 1.6 ms before all these changes, and 1.8, 2.0 and 1.6 ms after, on busy cores.

**A capturing lambda costs about 100 ns.** With [`PerMethodTrapLimit=0`](jit-compilation.md), C2 calls `Unsafe.allocateInstance` through JNI for each one. That was 3.5% of the event loop. So the paths that run for each write use named classes.

## The sum on the compact setup

Three alternating pairs on an idle 32-vCPU machine, each with 10 s at 40,000/s and then 8 s of the peak. "After" also had the direct writes that are rejected below, which cost 1 to 2 µs on used memory.
The first pair found the machine's memory unused. Every history check passed.

| | Before | After |
|---|---|---|
| 40,000/s: server CPU, µs | 325, 316, 325 | 329, 312, 317 |
| Of that, the brokers' loops; their WAL threads | 220, 215, 221; 18, 17, 18 | 215, 210, 213; 16, 15, 16 |
| p50 / p99, ms | 13.0 / 28, 12.6 / 26, 13.6 / 28 | 14.2 / 31, 12.7 / 25, 13.1 / 25 |
| Peak: server CPU, µs | 206, 157, 165 | 170, 151, 142 |
| Of that, the brokers' loops | 124, 98, 103 | 101, 93, 92 |
| Peak: checkouts/s, each run with a dip | 41,000, 80,000, 50,000 | 71,000, 63,000, 90,000 |

The dips decide the peak's rate and inflate its cost, so those rows show little. Between dips both versions reached about 120,000/s.

## Rejected

| Option | Result |
|---|---|
| Followers write their segments with `O_DIRECT` (the commit "Write followers' segments past the page cache", and its revert) | In C it cut the kernel's time per 250 kB from 185 to 125 µs. In a broker, segments and checkpoints took 7.5 µs instead of 7.1, and on compact 11.3 instead of 9.4. It won only on memory that a virtual machine had never used: 11 µs instead of 18 at the peak |
| `O_DIRECT` for the WAL | In C, 50 µs instead of 54 per fsync of 4 KiB, and 72 instead of 104 for 256 KiB. Not built |
| Fsyncs start only at each quarter or eighth of a tick | 18% fewer writes and 3% less CPU on 9 brokers. On 15 contended ones, with a switch every 4 s, no gain in CPU or latency |
| The parallel collector; a young generation of 64 MiB; the JVM's default compiler options | The brokers cost 2% less, 6% more and 8% less, in one run each. The last would lengthen failovers |

## Other traffic, against release 0.3.0

One controller, three brokers and 100 producers on five cores, with each version's own load, except for the stock producers. These are single runs of 8 s. Cells are p50 / p99 in ms, and server CPU.

| Traffic | 0.3.0 | New |
|---|---|---|
| The checkout at 8,000/s | 7.7 / 54; 294 µs | 6.0 / 16; 216 µs |
| One hot key | 5.9 / 12; 244 µs | 6.7 / 37; 190 µs |
| The same, three more pairs of 12 s | 6.7 / 39, 7.3 / 25, 13.7 / 70; 247–267 µs | 6.7 / 13, 7.2 / 14, 11.8 / 46; 163–197 µs |
| 1 to 1,000 records, 100/s | 2.8 / 7.3; 4.2 ms | 2.5 / 8.6; 3.4 ms |
| Records of up to 1 MB, 60/s | 8.4 / 22; 13.8 ms | 9.3 / 24; 13.9 ms |
| Stock transactions, 1,200/s | 16.9 / 40; 1.1 ms | 18.0 / 45 and 17.0 / 40; 1.0 ms |
| Stock transactions, 2,000/s, which nearly saturate the cores | 20 / 64; 0.74 ms | 94 / 1,011; 0.57 ms |
| Four replays at 79 MB/s, beside 6,000/s | its load has no replays | 28 / 59, against 5.7 / 13 when calm |

In the slow run with stock producers, the load process took 2.5 cores instead of 1.9. The replays took about a tenth of the brokers' CPU, but their consumers shared the load's process and cores. So neither row shows a cost in the brokers, and both need a larger machine.

## What limits the rest

- **At 40,000/s, wake-ups and packets.** The stages of this entry are half of a broker's cost in the table above, and the same work costs 2.5 times as much there as in the closed loop. On compact the loops cost 213 µs instead of 135, with 18 loops that each read 600 producers' sockets.
- **At the peak, memory latency.** A write passes about 25 objects of its partition, in five phases that are milliseconds apart. By the code, each replica also copies a record's bytes eight times or more. No Java method has 2.5% of the samples.
- **Opaque batches on followers could save at most 5.5 of 66 µs,** and the decoding of appends about 1 more. A follower needs every header for its snapshots, so that work would only move.
