# What the fixes of 0.3.0 cost

Against release 0.2.0 (d2e96af), a checkout took 2 to 16% more server CPU in four comparisons. A stock producer's transaction took 14 to 19% more server CPU,
and 1 to 5% fewer committed per second. These compare medians of three runs. Nothing was profiled, so no cost is attributed to a particular fix.

Each comparison ran on an otherwise idle virtual machine with 32 vCPUs (AMD EPYC), 128 GiB and JDK 17, whose host has other tenants. All nodes and the load shared it.
The two commits alternated, d2e96af first, with a new cluster for each run. Every run is listed, and each passed its history check unless stated. Latencies are the checkout's, in milliseconds.
"vCPU wait" is the total time that the vCPUs waited for the host; for the compact setup it covers a checkout run and the stock run that followed it.

## The checkout at 40,000/s

```sh
scripts/summarize-benchmark compact workloads/checkout --set 'rate=0s:200,8s:1500,35s:40000' --set warmup=45s --set duration=20s
```

| Run | Commit | Commits/s | p50 | p99 | p99.9 | Longest | Server CPU each | vCPU wait |
|---|---|---|---|---|---|---|---|---|
| 1 | d2e96af | 39,591 | 18.7 | 98 | 139 | 192 | 394 µs | 2.6 s |
| 1 | 845f518 | 39,594 | 19.8 | 92 | 222 | 308 | 392 µs | 11.3 s |
| 2 | d2e96af | 39,591 | 17.3 | 130 | 225 | 341 | 381 µs | 5.4 s |
| 2 | 845f518 | 39,563 | 20.0 | 147 | 230 | 302 | 392 µs | 2.9 s |
| 3 | d2e96af | 39,578 | 18.0 | 107 | 191 | 276 | 383 µs | 6.3 s |
| 3 | 845f518 | 39,548 | 20 | 146 | 273 | 410 | 391 µs | 2.6 s |

No call failed, was refused or returned `UNKNOWN`. The median p99 rose from 107 to 146, but the ranges overlap, as do those of the CPU time.

A later comparison ran it at 66fc935, where the median CPU time rose by 8%. No call failed, was refused or returned `UNKNOWN`.

| Run | d2e96af: p50 / p99 | Server CPU each | vCPU wait | 66fc935: p50 / p99 | Server CPU each | vCPU wait |
|---|---|---|---|---|---|---|
| 1 | 23 / 61 | 361 µs | 94.7 s | 20 / 78 | 394 µs | 4.1 s |
| 2 | 17.3 / 78 | 379 µs | 10.9 s | 19.9 / 131 | 395 µs | 7.6 s |
| 3 | 19.9 / 176 | 365 µs | 4.7 s | 21 / 89 | 377 µs | 41.7 s |

The last comparison ran it at 56d8ef2, where the median CPU time rose by 16%. The runs of d2e96af waited longer for the host, which makes batches larger, so that may overstate the cost.
No call failed, was refused or returned `UNKNOWN`.

| Run | d2e96af: p50 / p99 | Server CPU each | vCPU wait | 56d8ef2: p50 / p99 | Server CPU each | vCPU wait |
|---|---|---|---|---|---|---|
| 1 | 55 / 843 | 335 µs | 82.6 s | 29 / 281 | 373 µs | 41.4 s |
| 2 | 29 / 73 | 336 µs | 82.1 s | 21 / 103 | 393 µs | 3.5 s |
| 3 | 16.9 / 118 | 373 µs | 34.5 s | 20 / 105 | 391 µs | 4.3 s |

An earlier comparison ran the same command with only the fixes up to 841bfc5. Its median p99 fell from 112 to 102.

| Run | d2e96af: p50 / p99 | Server CPU each | 841bfc5: p50 / p99 | Server CPU each |
|---|---|---|---|---|
| 1 | 23 / 71 | 384 µs | 19.6 / 91 | 391 µs |
| 2 | 19.8 / 189 | 387 µs | 26 / 118 | 401 µs |
| 3 | 19.1 / 112 | 382 µs | 21 / 102 | 395 µs |

## Transactions of 600 serial stock producers

```sh
scripts/summarize-benchmark compact workloads/checkout-serial --driver kafka_producer --set warmup=20s --set duration=15s
```

| Run | Commit | Commits/s | p50 | p99 | p99.9 | Longest | Server CPU each | Worst p99 of the first three seconds |
|---|---|---|---|---|---|---|---|---|
| 1 | d2e96af | 5,301 | 112 | 132 | 148 | 188 | 1,626 µs | 2,425 |
| 1 | 845f518 | 4,649 | 122 | 276 | 400 | 471 | 1,688 µs | 3,080 |
| 2 | d2e96af | 5,341 | 111 | 130 | 159 | 193 | 1,665 µs | 2,195 |
| 2 | 845f518 | 5,051 | 117 | 148 | 166 | 181 | 1,857 µs | 3,506 |
| 3 | d2e96af | 5,280 | 113 | 138 | 167 | 211 | 1,623 µs | 2,277 |
| 3 | 845f518 | 5,115 | 116 | 139 | 161 | 192 | 1,880 µs | 3,785 |

No call failed, was refused or returned `UNKNOWN`. In rate, p50, p99, CPU time and the cold start, every run of 845f518 is worse than every run of d2e96af.
The slowest run also had the longest vCPU wait. Two later comparisons agree on the CPU time:

| Run | d2e96af: commits/s | p50 / p99 | Server CPU each | 66fc935: commits/s | p50 / p99 | Server CPU each |
|---|---|---|---|---|---|---|
| 1 | 5,182 | 114 / 148 | 1,610 µs | 5,060 | 117 / 153 | 1,869 µs |
| 2 | 5,293 | 112 / 130 | 1,641 µs | 4,989 | 119 / 154 | 1,899 µs |
| 3 | 5,321 | 112 / 132 | 1,668 µs | 5,014 | 118 / 149 | 1,895 µs |

| Run | d2e96af: commits/s | p50 / p99 | Server CPU each | 56d8ef2: commits/s | p50 / p99 | Server CPU each |
|---|---|---|---|---|---|---|
| 1 | 5,114 | 116 / 153 | 1,634 µs | 4,745 | 125 / 159 | 1,813 µs |
| 2 | 5,107 | 116 / 149 | 1,618 µs | 5,045 | 118 / 143 | 1,927 µs |
| 3 | 5,036 | 118 / 140 | 1,575 µs | 5,061 | 117 / 143 | 1,927 µs |

## Elections with too little CPU

```sh
taskset -c 0-26 scripts/summarize-benchmark stand-in workloads/elections --set 'rate=0s:200,15s:1500,80s:40000' --set warmup=100s --set duration=60s
```

| Run | Commit | Commits/s | p50 | p99 | p99.9 | Longest | Server CPU each | Failed / `UNKNOWN` / refused | Partition leader changes | vCPU wait |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | d2e96af | 39,591 | 417 | 886 | 1,008 | 1,145 | 466 µs | 0 / 0 / 0 | 6 | 1.2 s |
| 1 | 6373f0d | 39,598 | 423 | 965 | 1,162 | 1,337 | 470 µs | 0 / 0 / 0 | 0 | 0.7 s |
| 2 | d2e96af | 39,617 | 2,210 | 22,069 | 28,475 | failed | 470 µs | 537 / 300 / 7,253,112 | 0 | 2.2 s |
| 2 | 6373f0d | 39,585 | 427 | 999 | 1,179 | 1,677 | 470 µs | 0 / 0 / 0 | 0 | 0.8 s |
| 3 | d2e96af | 39,592 | 407 | 1,246 | 1,628 | 2,425 | 460 µs | 0 / 0 / 0 | 30 | 0.8 s |
| 3 | 6373f0d | 39,589 | 425 | 1,176 | 1,385 | 2,265 | 472 µs | 0 / 0 / 0 | 0 | 0.7 s |

Each run had 120 elections. In its second run, d2e96af refused 7,080,706 commits as `OVERLOADED` and 162,537 as `NO_QUORUM`, but drained its backlog before the end.
Its first run had a second with a p99 of 8,356 during the warm-up.

One overloaded run of three, against none of three, is consistent with [the fix](../bugs/resources/election-collapse.md) but does not prove it. The permanent collapse did not occur on either commit.
All six runs miss the workload's target, a p99 of 750.

The same workload ran on all 32 vCPUs at 48e5845, while the host withheld 16 to 42% of their time. Only one of these six runs passed its history check.

| Run | Commit | Commits/s | Failed / `UNKNOWN` / refused | Violations | vCPU wait |
|---|---|---|---|---|---|
| 1 | d2e96af | 5,399 | 1,437,851 / 86,914 / 15,716,634 | 1,825 late answers, 210,831 late resolutions, 985 stalled readers | 4,280 s |
| 1 | 48e5845 | 40,025 | 0 / 3,699 / 3,985,410 | 19 late answers | 2,185 s |
| 2 | d2e96af | 5,915 | 1,459,067 / 229,243 / 19,462,697 | 403 late answers, 120,200 late resolutions | 1,522 s |
| 2 | 48e5845 | 23,722 | 674,085 / 47,937 / 17,906,280 | 3,988 late answers | 3,245 s |
| 3 | d2e96af | 8,376 | 1,195,247 / 119,315 / 18,723,464 | 19,414 late resolutions | 1,256 s |
| 3 | 48e5845 | 31,629 | 319,134 / 306 / 18,241,635 | none | 1,875 s |

No run lost a record or gave a wrong outcome. [Late answers](../bugs/resources/late-answers-without-cpu.md) remain a known issue; the two that were printed for 48e5845 took 10.3 and 10.5 s.

## Killed and paused nodes at 40,000/s

```sh
scripts/summarize-benchmark stand-in workloads/failures --set 'rate=0s:200,15s:1500,80s:40000' --set warmup=100s --set duration=60s
```

| Run | Commit | Commits/s | p50 | p99 | p99.9 | Longest | Server CPU each | Failed / `UNKNOWN` / refused | Elections | vCPU wait |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | d2e96af | 39,576 | 454 | 10,994 | 14,565 | 18,039 | 476 µs | 0 / 4,450 / 2,058,892 | 11 | 27.3 s |
| 1 | b672aac | 39,570 | 414 | 1,358 | 1,825 | 2,638 | 478 µs | 0 / 0 / 0 | 5 | 8.2 s |
| 2 | d2e96af | 39,578 | 416 | 988 | 1,317 | 1,930 | 455 µs | 0 / 0 / 0 | 5 | 75.4 s |
| 2 | b672aac | 39,596 | 480 | 2,085 | 3,222 | 3,920 | 461 µs | 0 / 0 / 108,319 | 5 | 31.9 s |
| 3 | d2e96af | 39,581 | 431 | 2,984 | 3,340 | 3,801 | 451 µs | 0 / 0 / 184,149 | 6 | 9.9 s |
| 3 | b672aac | 39,106 | 1,318 | 7,852 | 11,911 | 19,825 | 472 µs | 0 / 0 / 4,956,216 | 9 | 6.3 s |

Each commit refused calls in two runs of three, and only d2e96af returned `UNKNOWN`. All six runs miss the workload's target, a p99 of 900.

## Not measured

The peak rate, separate machines, other faults, a cold start into full load, and the commits after those named above.
