# Release 0.3.0 under the overload workloads

The cluster was release 0.3.0 (b5d44df6), and the load was that of 7fea4c01, through `CLUSTER_LAUNCHER` of `scripts/run-benchmark`.
Each row is a single run on JDK 25, with the nodes and the load on one otherwise idle machine of 32 AMD EPYC vCPUs. The peaks are the workloads' assumed `rate.scale`, and were not measured there.

| Setup and workload | Commits/s | Checkouts | Commit p99 | `UNKNOWN` | History check |
|---|---|---|---|---|---|
| medium, `overload-2x` (140,000/s for 60 s) | 34,747 over 80 s; single seconds had 464 to 73,254 | 2,780,704 committed, 6,229,231 failed | 9,175 ms | 379,102 | **failed** |
| stand-in, `cold-start` (40,000/s) | 16,715 | 1,508,754 committed, 391,448 failed; p50 22 s | 9,069 ms | 17,884 | passed |
| compact, `replays` (48,000/s) | 47,498 | none failed; p50 150 ms, p99 4,428 ms over the calm and both faults | 1,856 ms | 0 | passed |

- The violations of the failed check were not captured, and the cluster had recovered 8 s after the overload. A repetition, whose last 20 s shared the machine with builds, had 36,537 commits/s and 416,981 `UNKNOWN`. Its check failed with 184 `STALLED_READER`, of which the printed ones were 25 to 27 s late, and with no other violation among 3,705,811 commits.
- The replays read 543 MB/s, and the bulk producer wrote 51 MB/s. In one sampled second each, the commit p99 was 57 ms when calm, 420 ms during the replays, and 1,147 ms during the bulk writes.
- `overload-5x`, `large-overload-2x`, `large-overload-5x`, `many-producers`, `half-sale` and `sale` have not run at their full rates.
