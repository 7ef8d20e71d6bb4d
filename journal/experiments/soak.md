# The soak test

## Problem

No run had lasted longer than 10 minutes, and `workloads/failures` kills each node of a small cluster every
few minutes, which resets whatever leaks. `workloads/soak` has the same rate of faults but kills only four
nodes. Heaps are pre-touched, so resident memory shows only native growth; `scripts/run-soak` therefore also
takes class histograms. [The manual](../../docs/benchmarking.md#soak-test) has the command.

## Runs

Each ran on one 8-core virtual machine (AMD EPYC, JDK 25, fsync on): 3 controllers and 4 brokers with 384 MiB heaps,
3,000 checkouts/s, 200 producers and 600 partitions. The machine was 40% idle early in the first run.

| | Run 1 | Run 2 |
|---|---|---|
| Commit, duration | 6ce0455, 60 min | 26e4019, 32 min |
| `key.store.memory.mib`, `state.log.retention.bytes` | defaults | 64, 16 MiB |
| History check | passed, 10.9 million checkouts | passed, 5.9 million |
| Pauses and kills | 360 | 192 |
| Failed checkouts, `UNKNOWN` answers | 0, 0 | 0, 320,009 |
| Checkout p50 / p99 / p99.9 | 357 / 1,902 / 5,321 ms | 387 / 13,189 / 21,086 ms |

Medians of the second and the last sixth of each run, for the processes that were never killed:

| | Run 1 | Run 2 |
|---|---|---|
| Live heap of the controller, the busier broker and the load | 33 → 34, 83 → 84, 77 → 76 MiB | 30 → 34, 78 → 88, 86 → 80 MiB |
| Resident memory of the controller | **711 → 1,140 MiB** | 617 → 658 MiB; 656 → 659 in the last 11 minutes |
| Resident memory of the busier broker | 556 → 570 MiB | 543 → 623 MiB, in one step during the disruption below |
| Descriptors of the controller and a broker | 446 → 452, 276 → 276 | 443 → 499, 276 → 277 |
| Disk of the controller | **235 → 608 MiB** | 141 → 292 MiB; between 228 and 335 after 15 minutes |
| Disk of the busier broker | 323 → 322 MiB | 322 → 344 MiB |
| A second's p50 and p99 | 352 → 350, 565 → 521 ms | 383 → 365, 610 → 578 ms |

**The controller's growth in run 1 looked like a leak**: 11 MiB a minute, long after keys had begun to expire, with
only 109 MB of keys on disk. The guess was that the block cache keeps the blocks of deleted tables until it is
full, and that the state log had not reached its retention size. Run 2 lowered both limits, and both curves
levelled off. At 40,000/s the defaults should be reached within about 10 minutes.

**Run 2 had a bad five minutes**, from 950 to 1,250 s, with checkouts of up to 25 s. Killed nodes then took 6 to 10 s
to start instead of 5, so the next fault often took a second node of three (43 s without a quorum, against 9 s
in all of run 1). Brokers started as slowly as controllers, so the machine was short of CPU. Whether the host
or the small cache caused that was not measured.

Eight of run 1's 180 pauses delayed deliveries for 6 s. In the three that were examined, a killed node was only
just returning.

## The full size

An hour at 40,000/s has not been run. Its check was tried on a synthetic history of 144 million checkouts: 13 GB,
and 26 GB with the temporary files. With a 2 GiB heap it took 29 CPU minutes, and 12 minutes on 10 busy cores with
the files in memory. By extrapolation from run 1, the brokers need about 12 GB more and the controllers about 10 GB.
