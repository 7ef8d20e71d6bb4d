# The baseline

The tag `baseline` is commit `58e4362`, the last one before any optimization. Later versions are measured against it.

The checkout workload without keys, for 2 minutes after 1 minute of warm-up, on an idle 32-vCPU virtual machine with
JDK 25. These are single runs, and every history check passed. 1% of the arrivals are aborted as intended.

```sh
scripts/run-benchmark compact workloads/checkout --set idempotency.keys=false --set duration=120s
```

| Setup | Arrivals/s | Commits/s | p50 ms | p99 ms | p99.9 ms | Server CPU per transaction | Server + load cores |
|---|---|---|---|---|---|---|---|
| compact | 40,000 | 39,661 | 56 | 469 | 684 | 223 µs | 8.8 + 5.5 |
| stand-in | 40,000 | 39,601 | 255 | 2,605 | 3,467 | 463 µs | 18.3 + 8.1 |
| stand-in | 15,000 | 14,861 | 50 | 427 | 614 | 1,268 µs | 18.8 + 6.0 |

Both setups sustain the rate, but their p99 is 12 and 17 times the target. On the development machine, where other jobs
ran, the same commit did not sustain 40,000/s.

The stand-in uses 18 cores at 15,000/s as at 40,000/s, so its cost follows wake-ups and not transactions.
