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

## The first fault runs at full rate

At `64c0c09`, all five fault runs on the stand-in at 40,000/s **failed** their checks. `LATE_ANSWER` was in each, and
`LATE_RESOLUTION` in three; only the first two kinds of violation of a run were printed.

| Workload | Result |
|---|---|
| `storm`, `elections`, `leader-failure` | Collapsed after the first faults. `storm` and `elections` committed 20,000 and 25,000/s, with about 700,000 `UNKNOWN` each. Handshakes with one controller timed out |
| `failures` | p99 2,873 ms and no `UNKNOWN` after the warm-up; 2 calls of the cold start returned after 10.05 and 10.12 s |
| `quorum-loss` | 31 late answers; the examples were calls of the cold start |

Our first guess was a saturated controller loop. The handshake timeouts match the listener that accepted one connection
per iteration ([experiments/separate-machines.md](separate-machines.md)). At `09b0bad`, which fixes that and warms up more slowly,
`storm` and `leader-failure` passed. `d478d0d` gives commit calls a second of margin.
