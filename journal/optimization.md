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
| Pace by processor contention ([pacing](event-loop-pacing.md)) | Stand-in brokers ran 440 times a second, each time with cold caches | With the rows above, the stand-in went from 23,000/s to 40,000/s |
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

## What is left

Prefetching each iteration's partitions in a first pass could overlap the cache misses, and flattening
a replica's thirty objects would remove some. Neither was built.
