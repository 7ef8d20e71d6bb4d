# The batched commit path against release 0.3.0

Commit bf85ff6a ("new") and b5d44df6 ran alternately on one 32-vCPU virtual machine, with JDK 25, the compact setup and each commit's own load generator.
The settings were the defaults, except that the nodes' warm-up was off. Each run used one cluster for three workloads, and every history check passed.

| Workload | Warm-up | Measured |
|---|---|---|
| `checkout`, with a ramp to 40,000/s in 27 s | 35 s | 20 s |
| `single-producer` | 4 s | 5 s |
| `peak` | 12 s | 10 s |

The host withheld CPU in the first three runs, so only the last three compare well. Latencies are the checkout's p50 / p99 in ms.

| Run | Version | vCPU wait, s | At 40,000/s | Serial commit p50, ms | Peak |
|---|---|---|---|---|---|
| 1 | 0.3.0 | 750 | 304 / 934; 289 µs | 5.0 | 59,047/s; 221 / 351; 215 µs |
| 2 | new | 294 | 132 / 642; 255 µs | 2.6 | 70,367/s; 149 / 411; 172 µs; 14 refusals |
| 3 | 0.3.0 | 253 | 45 / 291; 320 µs | 2.5 | 83,033/s; 153 / 280; 191 µs |
| 4 | new | 22 | 16.8 / 47; 356 µs | 2.3 | 79,485/s; 140 / 349; 165 µs |
| 5 | 0.3.0 | 28 | 22 / 82; 381 µs | 2.3 | 65,549/s; 154 / 357; 188 µs |
| 6 | new | 16 | 16.2 / 49; 362 µs | 2.4 | 91,087/s; 128 / 668; 165 µs |

- **At 40,000/s** the p50 fell by a quarter, the p99 by 40% and the CPU by 6%, against the one quiet run of 0.3.0. The targets of 10 ms, 25 ms and 160 µs are missed.
- **A serial commit** is unchanged.
- **The peak** costs 12% less CPU, far from the target of 60 µs. The rates overlap, and the new p99 was the worst in two runs.
  The new version held about 100,000 to 112,000/s, but every run had intervals at 29,000 to 54,000/s. Their cause was later found in [the disk](broker-costs.md), and 0.3.0's summary has no rates per interval.

## After the work on the transport and the brokers

Commit c75e8e38 alternated with b5d44df6 in the same way on another machine, with 15 s at 40,000/s and a peak of 10 s after 10 s. Every check passed. The new version has two event loops per broker, and fewer load threads.

| Run | Version | vCPU wait, s | At 40,000/s | Serial commit p50, ms | Peak |
|---|---|---|---|---|---|
| 1 | 0.3.0 | 299 | 44 / 141; 336 µs | 3.0 | 69,214/s; 191 / 302; 222 µs |
| 2 | new | 142 | 18.2 / 105; 261 µs | 2.5 | 97,098/s; 124 / 300; 144 µs |
| 3 | 0.3.0 | 37 | 18.9 / 71; 375 µs | 2.4 | 101,478/s; 140 / 242; 174 µs |
| 4 | new | 3 | 12.5 / 84; 275 µs | 2.1 | 111,928/s; 114 / 211; 131 µs |
| 5 | 0.3.0 | 24 | 18.1 / 93; 381 µs | 2.0 | 90,623/s; 141 / 227; 181 µs |
| 6 | new | 10 | 13.9 / 108; 297 µs | 2.4 | 114,272/s; 115 / 254; 132 µs |

A checkout costs about a quarter less CPU at both rates. The p99 at 40,000/s is no better, and was higher in the two quiet pairs. [The dips come from the disk](broker-costs.md).
