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
