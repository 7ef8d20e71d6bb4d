# Single faults on one machine

**New** is commit `f11bef3f4a19`. **Old** is `0f093a15585e`, the previous release with the current load generator.

5 controllers, 60 brokers and the load share one 32-core AMD EPYC virtual machine. The load is 40,000 checkouts/s for 280 s after a 90 s warm-up. Faults follow each other while leaderships are still returning, so each is harsher than by itself. The versions ran alternately, old first, three times each:

    scripts/summarize-benchmark stand-in workloads/single-faults

Latencies are checkout latencies in ms unless labelled otherwise. A failed checkout counts as ∞.

## Whole runs

| | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
|---|---|---|---|---|---|---|
| History check | passed | passed | passed | passed | passed | passed |
| Failed checkouts | 565,201 | 0 | 0 | 0 | 0 | 0 |
| `UNKNOWN` answers | 14,650 | 0 | 0 | 0 | 0 | 0 |
| Refusals | 23,488,842 | 6,886 | 72,602 | 36,827 | 0 | 0 |
| Commits/s | 37,487 | 39,596 | 39,587 | 39,557 | 39,592 | 39,591 |
| p50/p99 | 602/∞ | 67/2882 | 72/3701 | 58/3238 | 56/2050 | 54/666 |
| p99.9/longest | ∞/∞ | 4420/10183 | 5956/10101 | 4583/6849 | 3424/7246 | 1300/2386 |
| Calm p50/p99 | 721/1565 | 56/83 | 62/91 | 52/105 | 54/100 | 49/100 |
| Commit latency p50/p99 | 310/2005 | 50/664 | 54/674 | 48/1468 | 47/940 | 45/405 |
| Elections | 12 | 12 | 12 | 24 | 21 | 17 |
| Partition leader changes | 1,071 | 1,005 | 1,005 | 1,149 | 1,149 | 1,150 |
| Server CPU per transaction, µs | 361 | 457 | 455 | 469 | 470 | 471 |
| Cores, servers+load | 13.5+6.6 | 18.1+6.8 | 18.0+6.9 | 18.5+6.4 | 18.6+6.3 | 18.6+6.3 |
| Total CPU, s | 9,000 | 10,588 | 10,587 | 10,788 | 10,758 | 10,729 |
| vCPU wait, s | **2,571.5** | 2.2 | 3.5 | 7.3 | 3.4 | 2.0 |
| Wall time, s | 466 | 427 | 428 | 433 | 431 | 430 |

Old 1 waited 2,571 s for physical CPUs and was overloaded even when calm. It appears in every table of measurements, but comparisons use Old 2 and Old 3.

## Targets

Figures are New 1, 2 and 3. Relative limits use each run's own calm latency: 1.2 × p50 is 62.4, 64.8, 58.8; 1.5 × p99 is 157.5, 150, 150; 2 × p99 is 210, 200, 200.

| Target | Limit | New | Evidence | Old 2 and 3 |
|---|---|---|---|---|
| T11, kill | longest ≤ 300 | missed | broker 766, 676, 680; controller 717, 590, 424 | missed |
| T11, pause | longest ≤ 500 | missed in 5 of 6 | broker 504, 494, 573; controller 668, 655, 659 | missed |
| T11, bystanders | p99 ≤ 2 × calm in every second | missed | worst second 262–506 | missed |
| T13 | delay ≤ 250 | met in 8 of 9 | longest checkout 147–173, but 764 once (producer alive, New 2; cause not established); readers released in 113–156 in all 9 | missed |
| T17 | p50 ≤ 1.2 ×, p99 ≤ 1.5 × calm | missed in 15 of 36 | per fault in the next table | missed |
| T18 | the same, for bystanders | met | late 58/139, 55/132, 53/131; pausing 51/74, 53/87, 57/82 | missed |
| T19 | longest ≤ 1000 | missed | 3473, 1974, 1761 | missed |
| T20, rolling restart | p99 ≤ 2 × calm in every second; no refusal | met | worst second 137, 130, 108; no refusal | missed |

- T17 specifies 30 s faults; these last 6–8 s. Broker flap in New 1 (missed) and broker throttle in New 3 (met) are within rounding of the p50 limit.
- T18's limit benefits from the higher calm p99 of New. Old's calm p99 would give limits of 125 and 137.
- T20's rolling restart covers two brokers. Its other case, leadership returning to the rack, was not recorded, nor was any other fault's recovery period.

## p50/p99 from 2 s after the onset

| Fault | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 | New runs meeting T17 |
|---|---|---|---|---|---|---|---|
| Late producers | 4227/∞ | 216/461 | 238/492 | 59/272 | 56/270 | 54/266 | |
| Pausing producers | 12583/∞ | 64/293 | 64/293 | 51/78 | 54/90 | 57/87 | |
| Broker delay | 23462/∞ | 578/1171 | 582/1171 | 55/77 | 70/118 | 76/506 | 1 of 3 |
| Controller delay | 13631/∞ | 651/696 | 659/700 | 2474/4751 | 1036/3637 | 56/141 | 1 of 3 |
| Broker packet loss | 6783/26083 | 57/352 | 60/311 | 51/77 | 49/85 | 49/73 | 3 of 3 |
| Controller packet loss | 3162/17433 | 58/84 | 69/106 | 59/82 | 51/78 | 50/169 | 2 of 3 |
| Broker throttle | 1090/8520 | 241/668 | 270/774 | 51/98 | 72/132 | 58/132 | 2 of 3 |
| Broker link | 299/473 | 54/78 | 51/72 | 49/70 | 49/72 | 48/73 | 3 of 3 |
| Controller throttle | 483/2736 | 180/2425 | 111/1368 | 67/111 | 116/1966 | 60/95 | 0 of 3 |
| Broker read stall | 301/578 | 168/307 | 143/455 | 64/120 | 76/191 | 100/176 | 0 of 3 |
| Broker pause | 225/309 | 71/113 | 90/141 | 51/72 | 46/61 | 46/60 | |
| Controller pause | 69/97 | 63/88 | 71/96 | 51/68 | 47/63 | 48/67 | |
| Broker flap | 241/324 | 62/137 | 70/130 | 63/96 | 48/85 | 48/97 | 2 of 3 |
| Controller flap | 537/1028 | 65/148 | 67/161 | 51/77 | 48/71 | 50/76 | 3 of 3 |
| Broker kill | 358/532 | 65/96 | 72/107 | 70/148 | 60/106 | 58/129 | |
| Controller kill | 344/481 | 77/140 | 85/169 | 101/243 | 58/336 | 53/89 | |
| Rolling restart | 346/522 | 61/98 | 64/96 | 57/105 | 49/91 | 50/92 | |
| Controller link | 133/537 | 55/508 | 57/512 | 51/137 | 50/258 | 47/315 | 1 of 3 |
| Controller read stall | 770/2687 | 623/2556 | 2294/4260 | 55/227 | 63/170 | 49/393 | 0 of 3 |
| Rack power loss | 573/2785 | 57/358 | 77/496 | 57/2212 | 48/301 | 45/324 | |

## Worst second's p99/longest checkout

| Fault | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
|---|---|---|---|---|---|---|
| Late producers | ∞/∞ | 465/506 | 504/553 | 297/618 | 279/618 | 272/614 |
| Pausing producers | ∞/∞ | 326/602 | 326/623 | 84/375 | 100/383 | 94/375 |
| Broker delay | ∞/∞ | 1221/1384 | 1221/1360 | 602/889 | 528/827 | 1028/1352 |
| Controller delay | ∞/∞ | 721/4456 | 713/3686 | 5767/6849 | 4112/4653 | 733/954 |
| Broker packet loss | ∞/∞ | 524/1130 | 553/1139 | 594/827 | 168/279 | 201/326 |
| Controller packet loss | ∞/∞ | 121/655 | 116/672 | 195/332 | 132/210 | 324/453 |
| Broker throttle | ∞/∞ | 827/1081 | 1262/1532 | 733/954 | 725/930 | 836/1049 |
| Broker link | ∞/∞ | 88/118 | 82/105 | 85/114 | 78/103 | 80/98 |
| Controller throttle | ∞/∞ | 3670/3801 | 2834/2949 | 659/860 | 3326/7274 | 1044/1368 |
| Broker read stall | ∞/∞ | 338/379 | 528/668 | 218/285 | 243/293 | 260/385 |
| Broker pause | ∞/∞ | 1270/1376 | 1491/1671 | 309/504 | 381/494 | 403/573 |
| Controller pause | ∞/∞ | 1335/1401 | 1270/1360 | 549/668 | 522/655 | 561/659 |
| Broker flap | ∞/∞ | 1360/1442 | 1294/1376 | 432/618 | 428/627 | 498/688 |
| Controller flap | ∞/∞ | 1155/1212 | 1204/1262 | 594/709 | 606/696 | 541/631 |
| Broker kill | ∞/∞ | 446/545 | 762/1016 | 524/766 | 461/676 | 483/680 |
| Controller kill | ∞/∞ | 627/672 | 684/750 | 565/717 | 444/590 | 279/424 |
| Rolling restart | ∞/∞ | 210/295 | 362/651 | 137/201 | 130/236 | 108/145 |
| Controller link | ∞/∞ | 2556/2621 | 2556/2621 | 897/1188 | 954/1130 | 1073/1335 |
| Controller read stall | ∞/∞ | 4522/4686 | 6193/6324 | 1958/2228 | 1761/2007 | 1966/2392 |
| Rack power loss | ∞/∞ | 1548/1655 | 1810/1966 | 2605/3473 | 1720/1974 | 1409/1761 |

New 2 reports 7274 for controller throttle and 7246 for the whole run; both are as printed.

## Elections+partition moves (refusals, if any)

| Fault | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
|---|---|---|---|---|---|---|
| Late producers | 0+0 (1,267,365) | 0+0 | 0+0 | 0+0 | 0+0 | 0+0 |
| Pausing producers | 0+0 (4,015,989) | 0+0 | 0+0 | 0+0 | 0+0 | 0+0 |
| Broker delay | 0+0 (12,395,171) | 0+0 | 0+0 | 0+34 | 0+34 | 0+34 |
| Controller delay | 0+0 (13,844,700) | 0+0 (4,874) | 0+0 (4,782) | 2+0 (29,175) | 3+0 | 1+0 |
| Broker packet loss | 0+0 (14,440,403) | 0+0 | 0+0 | 0+34 | 0+34 | 0+34 |
| Controller packet loss | 0+0 (12,775,106) | 0+0 | 0+0 | 2+1 | 1+1 | 2+1 |
| Broker throttle | 0+34 (10,643,590) | 0+0 | 0+0 | 1+49 | 1+49 | 0+49 |
| Broker link | 0+0 (8,687,451) | 0+0 | 0+0 | 0+0 | 0+0 | 0+0 |
| Controller throttle | 1+0 (8,495,811) | 1+0 | 1+0 | 3+15 | 3+15 | 3+15 |
| Broker read stall | 0+36 (8,487,219) | 0+34 | 0+34 | 0+35 | 0+38 | 0+35 |
| Broker pause | 0+34 (8,487,219) | 0+34 | 0+34 | 0+37 | 0+46 | 0+37 |
| Controller pause | 2+0 (8,487,219) | 2+0 | 2+0 | 2+18 | 1+0 | 2+18 |
| Broker flap | 0+34 (8,487,219) | 0+34 | 0+34 | 0+34 | 0+34 | 0+34 |
| Controller flap | 3+66 (8,487,219) | 3+34 | 3+34 | 3+15 | 3+15 | 3+15 |
| Broker kill | 0+33 (8,487,219) | 0+33 | 0+33 | 0+48 | 0+36 | 0+48 |
| Controller kill | 2+32 (8,487,219) | 3+0 | 3+0 | 3+0 | 4+0 | 3+0 |
| Rolling restart | 1+34 (8,487,219) | 0+34 | 0+34 | 0+34 | 0+34 | 0+34 |
| Controller link | 0+0 (8,487,219) | 0+0 | 0+0 | 0+1 | 1+4 | 0+1 |
| Controller read stall | 1+0 (8,488,517) | 1+32 (1,758) | 1+32 (66,955) | 1+12 | 1+18 | 1+12 |
| Rack power loss | 0+666 (8,947,792) | 0+667 (4) | 0+667 | 3+657 | 0+657 | 0+658 |

Old 1's refusals per fault sum to far more than its total, so they cannot be attributed to single faults.

## Bystanders: p50/p99, worst second's p99

| Fault | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
|---|---|---|---|---|---|---|
| Late producers | 4014/7045, 28574 | 211/259, 264 | 232/299, 317 | 58/139, 199 | 55/132, 190 | 53/131, 195 |
| Pausing producers | 12583/∞, ∞ | 64/279, 317 | 64/281, 317 | 51/74, 78 | 53/87, 93 | 57/82, 88 |
| Broker pause | 225/309, ∞ | 71/113, 1262 | 89/141, 1475 | 51/72, 279 | 46/61, 334 | 46/60, 377 |
| Controller pause | 69/97, ∞ | 62/86, 1327 | 72/97, 1262 | 51/68, 377 | 48/63, 412 | 48/68, 410 |
| Broker kill | 356/532, ∞ | 65/96, 434 | 72/107, 557 | 70/147, 506 | 60/106, 432 | 58/129, 416 |
| Controller kill | 342/481, ∞ | 77/137, 618 | 86/171, 680 | 101/248, 438 | 58/291, 338 | 53/88, 262 |

## Hanging transactions: longest checkout/reader release

| Producer | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
|---|---|---|---|---|---|---|
| Killed | ∞/1895 | 334/311 | 306/293 | 160/134 | 147/118 | 173/156 |
| Paused | ∞/2297 | 2095/2064 | 2111/2090 | 172/138 | 163/129 | 167/115 |
| Alive | ∞/10510 | 10180/10180 | 10090/10040 | 151/139 | 764/145 | 147/113 |

## Regressions

**A delayed controller is worse than in the release in two of three runs.** Those two had two and three elections, and the good one had one. That fits
[the cost of an election on a saturated machine](alternating-runs.md#after-the-resend-budget-elections-overload-the-stand-in), but their logs were not kept.
The calm p99 is about 15 ms higher, CPU 3% higher, and the rack's loss was slower in one run.
