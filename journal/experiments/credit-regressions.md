# Regressions of the speed work in flow control

## Questions

These need an idle machine of 32 cores, since 65 nodes fill one.

1. Is the storm's onset in `workloads/failures-onset` worse at 8178240d than at ba9c8e92, and which change causes that?
2. Which rule refuses calls at the stall and at the broker's kill of `workloads/disturbances`, and does its repair end the failed checkouts?

All runs used one virtual machine with 32 vCPUs and 62 GiB, for 34 core-hours, with JDK 25. Every history check passed. The producers logged the rule and the state with which they began to refuse calls.

## The storm's onset

`scripts/summarize-benchmark 5+60 workloads/failures-onset --set duration=20s` measures mostly the onset, so its percentiles are higher than those of a full run. The rows are in the order of the runs, and a run takes 150 s.
"Fixed" has [the four fixes](../bugs/resources/fluctuation-lowers-credit-below-latency.md), but not the later ones for new producers and chance surges.

| Version | Withheld by the host, s | p99, ms | p99.9, ms | Refusals |
|---|---|---|---|---|
| 8178240d | 53 | 1,491 | 4,448 | 77,167 |
| ba9c8e92 | 24 | 4,186 | 5,861 | 278,853 |
| 8178240d | 72 | 7,389 | 11,346 | 1,835,746 |
| 8178240d | 2 | 1,742 | 4,522 | 104,176 |
| Without the fixes for pauses and for waits during a surge | not noted | 2,072 | 3,447 | 134,350 |
| **Fixed** | 9 | 1,639 | 2,018 | 1,836 |
| **Fixed** | 19 | 1,749 | 2,224 | 6,531 |
| ba9c8e92 | 83 | 1,405 | 1,855 | 753 |
| **Fixed** | 278 | 9,306 | 15,843 | 1,920,654 |
| 8178240d | 196 | 17,252 | 20,431 | 5,196,370 |
| **Fixed** | 392 | 22,135 | 24,789 | 5,847,082 |
| ba9c8e92 | 133 | 1,368 | 1,757 | 882 |
| **Fixed** | 242 | 1,268 | 1,540 | 1,537 |
| 8178240d | 339 | 10,248 | 14,729 | 2,718,953 |
| **Fixed** | 58 | 1,368 | 1,897 | 144 |

**The regression was real, and the credit rule caused it.** With under 100 s withheld, it had 77,000 to 1.8 million refusals in three runs, and the fixed rule 144 to 6,531 in three.
That matches the good runs of ba9c8e92, which had a bad one too. No version refused nothing on this host, and the fixed rule still collapsed in two of three runs in which the host withheld about two cores.
In the two runs of 8178240d whose logs were read, no node was demoted for a slow processor. The spread checkpoints were not tested by themselves.

`CongestionTest.keepsItsCreditAboveALatencyThatExceedsTheGrantDespite` shows each fix by itself. The cells are the calls above 600 ms among 1,200, and the refusals.

| Rule | The caller pauses | A brief surge | An earlier backlog |
|---|---|---|---|
| 8178240d | 1,070; 1,947 refused | 1,174; 1,648 refused | 374 |
| **Fixed** | 43 | 153 | 0 |
| Without the deduction for pauses | 145 | 153 | 0 |
| A wait during a surge counts as a backlog | 43 | 380 | 0 |
| A backlog lasts until the grant recovers | 911; 1,569 refused | 153 | 89 |
| The latency is learned only under a full grant | 361 | 159 | 0 |

**Failed:** a surge from 1.5 times the usual rate, instead of 1.2. The large records' overload then missed 500 ms in 23 of 30 seeds, instead of 2 of 60.

At 200,000/s offered on `medium`, two pairs had 86,600 and 72,600 commits/s with the fixes, against 91,000 and 67,700. The commit p99 was 514 and 523 ms, against 522 and 612.

## A stall with hedged calls

**The refusals at the broker's kill never happened.** [The report charged the stall's failed checkouts to it](../bugs/tests/failed-checkout-is-charged-to-later-faults.md). With that repaired, `workloads/disturbances` had none at the kill or at the zone's loss, and 7 failed checkouts in the stall.

Each run below has three stalls of 2 s, 12 s apart, on `medium` in memory at 50,000/s.

| Variant | Failed checkouts in each stall | Refusals, millions | p99, s |
|---|---|---|---|
| Release 0.4.0 | 0; 1; 0 | 3.9 | 8.3 |
| 8178240d | 1; 0; 868 | 4.8 | 4.1 |
| 8178240d | 0; 204; 0 | 4.4 | 3.8 |
| No refusal during a general stall | 337; 7; 355 | 4.1 | 4.2 |
| For 5 s after a stall, a wait of 400 ms and three times the credit | 6; 180; 0 | 3.9 | 6.4 |
| The fixed rule | 129; 0; 357 | 4.8 | 4.0 |
| **The fixed rule, with heaps of 1 GiB on all nodes instead of 384 MiB on the brokers** | **0; 0; 0** | **1.3** | **2.4** |

**The brokers' small heaps cause the failures.** The stall fills them, and in the next seconds two to five brokers have a full collection of about 200 ms. In the run with a collection log, each demotion coincided with one.
The backlog then needs 4 to 5 s to drain instead of 2 s, and a few checkouts lose every retry for 5 s. Release 0.4.0 failed fewer in its one run, but had twice the p99.

Neither variant of the rule was kept. Longer waits cause more hedged calls: the duplicates rose from 42,000 to 186,000. Without refusals during the stall, the same calls are refused a second later.

**Wrong turn:** three runs meant to test variants ran the unchanged rule, because the benchmark's child processes did not inherit the switches. They are among the rows of 8178240d.
