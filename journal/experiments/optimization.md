# The optimization loop

One 32-vCPU virtual machine (AMD EPYC), JDK 25, keyed checkouts, fsync on. Unless a row says otherwise
these are single exploratory runs of 20 to 50 s after 25 to 100 s of warm-up, profiled with
async-profiler and per-thread scheduler statistics. `docs/performance.md` has the repeated figures.
"Half" is 3 controllers and 3 brokers on 20 cores at 20,000/s, which loads each broker as the compact
setup does.

## The roofline of this machine

| Cost | Measured |
|---|---|
| A dependent load that misses L2 (pointer chase over 8 MiB, huge pages) | 190 ns. The shared L3 is of no use |
| The same over 16,384 different 4 KiB pages | 236 ns; 33 ns with huge pages |
| The first touch of memory that has been free for 2 s | 25 µs per 4 KiB page; 0.7 µs otherwise |
| A loopback send and its receive, on one of thousands of cold sockets | about 25 µs |
| A WAL write and fsync under load | 0.8 to 1.0 ms |

A checkout is 8 client messages and 9 replica writes. The messages alone cost about 200 µs of kernel
time on clients and servers together, or 8 cores at 40,000/s. A replica write touches about 35 cache
lines of a partition that was last used 16 ms earlier, so it costs 8 to 11 µs, although it executes only
a few thousand instructions. The model in the design's roofline has no such state. That is the gap
between its 76 µs and our 200 µs at peak, and it makes the profile flat: no Java method has 5%.

## Changes, in order

| Change | Evidence | Gain by itself |
|---|---|---|
| Pre-touch heaps, use huge pages, and give load processes a fixed young generation instead of ZGC | 22% of a broker's samples were in the kernel's page allocator, and consumers spent 1.55 of 1.73 cores on page faults | Compact at 40,000/s: from collapse (24,218/s, p50 20 s) to p50 210 ms, p99 441 ms |
| Keep applied entries in recycled 4 KiB pages (`AppliedEntries`) | Every young collection copied the entry cache | Broker pauses from 62–85 ms to 10–14 ms; the old generation stays at 225 MB instead of growing by 20 MB/s |
| Round the loop count up, so 3 processors give 2 loops | The single loop was at 97% | With the previous row: p50 57 ms, p99 212 ms. Costs 65 µs per checkout in loops, since batches halve |
| Pace by processor contention ([pacing](../decisions/event-loop-pacing.md)) | Stand-in brokers ran 440 times a second, each time with cold caches | With the rows above, the stand-in went from 23,000/s to 40,000/s |
| Choose a partition's loop by Fibonacci hashing | With 6 brokers and 2 loops, round-robin placement and `groupId % 2` correlate | p50 from 57–59 to 45–60 ms: within the noise. Kept, because the correlation is real |
| Let the workload's stock consumers poll at most every 5 ms | A poll costs time for all 250 assigned partitions | Half: consumers from 1.78 to 1.00 cores |
| Compile less on shared processors | 65 JVMs compile the same code; C2 still took 3 cores after 100 s | See below |
| Accept up to 256 connections per iteration | A paced loop accepted 100 a second, of 36,000 | See [separate machines](separate-machines.md) |
| Report only the waiting groups when a connection first opens | Each of 36,000 connections scanned 2,000 partitions | Not measured by itself |
| Ping brokers only about transactions older than 700 ms, not 175 ms | Arithmetic: under jitter nearly every transaction is older than 175 ms, which adds up to 85,000 pings a second | Not measured by itself |

**Compiler settings.** CPU seconds of one broker with a stand-in broker's load, after 60 s, all six side by side:

| Options | C1 | C2 | Event loop, last 10 s |
|---|---|---|---|
| default | 2.3 | 8.3 | 1.61 |
| `InlineSmallCode=1000` | 2.3 | 7.1 | 1.62 |
| `MaxInlineLevel=5`, `InlineSmallCode=800`, `FreqInlineSize=100` | 2.1 | 4.8 | 1.71 |
| `FreqInlineSize=50`, `InlineSmallCode=500`, few loop optimizations | 2.2 | 3.5 | 1.78 |
| C1 only | 1.5 | | 2.50 |
| C2 only | | 7.3 | 2.20 |

The fourth row looked best, but in the stand-in under `failures` it cost more than it saved: brokers' loops and
WAL writers took 12.7 cores, against 10.3 with `FreqInlineSize=150`, `InlineSmallCode=1000` and the same loop
options (the pacing differed too; under `storm` with equal pacing it was 12.3). Those are **chosen** where nodes share processors.

## Wrong guesses

- That fsync caused the compact setup's median. It takes 1 ms. The median is nine hops, each of which
  waits for half an iteration and then for the rest of it, at 2 ms per iteration.
- That the tail had one cause. Stack samples of iterations above 14 ms showed no common method: after a
  13 ms collection, a loop at 75% utilization runs long iterations for up to 400 ms.
- That C1 alone would do for the stand-in. It reached 23,000/s.
- That `maxMessagesPerRead` was enough to accept several connections per iteration.

## Second round: the compact setup's tail and peak

Commit 474d98a against its base 4140908, alternating on an otherwise idle machine, with the full warm-up.
Every history check passed. The runs are short: 20 s of `checkout`, and 15 s of `high-rate` after it.

| Run | Version | Checkout p50 / p99 | Commit p99 | Server CPU |
|---|---|---|---|---|
| compact, 40,000/s | before | 34 / 209, 35 / 164 ms | 126, 100 ms | 366, 372 µs |
| | after | 21 / 67, 21 / 128 ms | 37, 56 ms | 384, 383 µs |
| compact, 100,038 and 100,058/s | after | 252 / 814, 189 / 321 ms | 415, 233 ms | 171, 167 µs |
| stand-in, 40,000/s | after | 60 / 85 ms | 62 ms | 464 µs |

T3's rate and CPU are reached, but not its p99 of 250 ms. T2 is still missed.

The exploratory runs below had 30 s of warm-up, 10 to 15 s at 40,000/s and mostly 10 s at 102,000/s. A temporary
patch logged each loop iteration and WAL sync above 6 ms. Equal configurations differed by up to 3 times in their p99 at
102,000/s, so one run shows only a large effect. Five runs in which the host took 2.5 to 15 cores are left out.

| Change | Evidence | Gain by itself |
|---|---|---|
| Capture one changed log per millisecond for a checkpoint, not up to 32 per iteration | A capture encodes 600 producers for each of a loop's 500 partitions, about 40 ms of CPU by the profile, every 3 s | p50 / p99 from 40 / 96 to 32 / 74 ms (one pair; the host took 1.7 cores in both) |
| Give a local cluster's brokers 1 GiB of heap per processor, so a checkpoint per 307 MiB of WAL, not 115 | A checkpoint syncs 1,000 segments in turn and took 2.7 to 3.0 s, so at 40,000/s they ran back to back. By arithmetic, the WAL limit then refuses writes near 70,000/s | A third of the checkpoints and young collections. With the first and the next row, the peak rose from 68,000–78,000/s to above 100,000/s. Costs 2 GiB per broker |
| Write to a plain epoll socket without the channel's pipeline, from the most recently used buffer | The pipeline and buffer pool were about 5% of a broker's loops and 8% of the producers' | Not measured by itself. TLS and fault injection keep the pipeline |
| One loop per processor for those brokers: 3, not 2 | Loops at 70% took up to 750 ms to work off a backlog | Median of the seconds' p99: 53 and 58 ms, against 78 and 145 (two pairs that also differed in other options). Costs 25 µs per checkout at 40,000/s |
| `MaxTenuringThreshold=1` in a local cluster | Controllers had the longest pauses | Their pauses from 25–28 to 8–11 ms; brokers' unchanged |

### What did not help

| Experiment | Result |
|---|---|
| Shenandoah on nodes and load, generational (2 runs) or not (1 run) | Pauses of 1 to 3 ms, but the seconds' p99 stayed at 34 to 206 ms, and the p50 rose by 2 to 6 ms. Pauses were not the main cause of the tail |
| Prefetching: Raft messages in batches of 32, with passes that first read each replica's objects, next entry, page and sequence slot | Brokers' loops used 8.7 and 9.1 cores, against 8.9 and 9.2 without it; at 102,000/s, 9.8 against 9.8 and 9.9. Removed. Why the misses did not overlap is unknown: the machine has no performance counters |
| No contention term in the pacer | No consistent change at 40,000/s; 7 to 9 µs more at 102,000/s |
| Compact object headers | No effect above the noise, in runs that also differed in other options |
| 3 loops on controllers | The busiest loop rose from 0.5 to 0.7 cores, probably because two shard leaders then share one |
| Consumers that poll every 2 ms, not 5 | About 5 ms less at the median for 0.6 cores. The workload is unchanged, since the stand-in cannot spare them |

### The profile of the remaining misses

| Cores, running (and runnable but waiting) | 40,000/s | 102,000/s |
|---|---|---|
| Brokers' 18 loops | 8.9 (1.2) | 9.8 (3.4) |
| Brokers' WAL writers | 0.8 (1.0) | 0.6 (1.3) |
| Controllers' 6 loops | 2.5 (0.4) | 2.2 (1.0) |
| Key stores, mostly RocksDB's skip list | 1.2 (0.5) | 2.0 (1.2) |
| Producers | 4.7 (1.1) | 8.2 (4.0) |
| Stock consumers | 1.5 (0.3) | 1.2 (0.8) |
| Idle, including I/O wait | 10.2 | 5.7 |
| A broker's mean iteration | 0.5 ms | 7.6 ms |

System calls are 31% of a broker's loops and 52% of the producers'. No Java method has 4%.

- **T2.** The median of 21 ms is 10 ms until the commit, and 11 ms more until the last of three records has passed the
  last stable offset and a consumer's 5 ms poll interval. The best seconds have a p99 of 32 to 40 ms. The others have a
  young collection (13 to 19 ms on a broker, 8 ms in the load) or a loop that stays behind for 50 to 150 ms. Such a loop is
  using the CPU, mostly for received messages, and no single task stands out. In the longer runs the checkout's p99 is
  twice the commit's, so part of the tail is in delivery. **That part is not isolated.**
- **T3.** Threads wait for a processor while others are idle, iterations take 4 to 10 ms, and a checkout passes about a dozen.
  In the worst runs, segment writers and WAL allocators used 2 to 4 cores instead of 0.6. The likely cause is the first
  touch of new page cache memory (see the roofline).

## What is left

Direct I/O for segments, syncing several segments at once, a cheaper memtable for keys, and a recovery that does not load
the WAL onto the heap, which would let checkpoints be rare at any heap size.
