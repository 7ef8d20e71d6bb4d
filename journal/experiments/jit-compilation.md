# Compiler options, for the cold start and for failovers

## Problem

A new stand-in that got 20,000 checkouts/s at once had a p50 of 4 s. And on separate two-core machines each fault hit 60 to
90 uncommon traps per surviving broker, after which the compilers took 70% of a core for up to 10 s.

A node loads about 8,000 classes, and compiles about 6,000 methods with C1 and 1,200 with C2. During the first 36 s of load its
compilers use more CPU than its event loop. 65 JVMs on one machine each do that work.

All runs here are a quarter of the stand-in: 3 controllers, 15 brokers and the load on an 8-core machine, with JDK 25.
Every history check passed.

## What each option costs

The brokers of one cluster ran five variants side by side. Cells are the change against the previous options, as means of six runs.

| Option | Compilers, first 36 s of load | Event loop, the next 18 s |
|---|---|---|
| Previous: `FreqInlineSize=150`, `InlineSmallCode=1000`, few loop optimizations | 320 µs per checkout | 205 µs |
| C1 only | -89% | +56% |
| C2's thresholds five times higher | -26% | +10% |
| `FreqInlineSize=50`, `InlineSmallCode=500`, `MaxInlineLevel=6` | -39% | +7% |
| `MaxInlineLevel=6`, no escape analysis | -7% | +3% |
| Less inlining in C1 | -4% | +4% |
| No branch profiles | +20% | +3% |
| No uncommon traps: `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` | +2% | +7% |

## Failovers: no uncommon traps

`workloads/failures` at 9,000/s for 50 s. Each column is one machine, and the order of the variants rotated. Cells are p99 / p99.9 in ms.

| Options | | | | |
|---|---|---|---|---|
| Previous | 2,310 / 3,119 | 1,929 / 2,800 | 1,832 / 2,654 | 2,204 / 3,109 |
| **No uncommon traps and no type speculation** | 1,231 / 1,764 | 1,428 / 2,011 | 1,160 / 1,633 | 1,975 / 2,800 |
| The same, with less inlining (80, 600, 7) | 1,620 / 2,124 | 1,177 / 1,599 | 1,312 / 1,638 | 1,825 / 2,517 |

Every node now gets the second row, with the previous inlining limits, which only nodes on shared processors had. At peak load, against
the JVM's defaults, the trap limits cost 5 to 8% of a broker's loop, and the inlining limits 2% more (four runs). Together they halve the
time in the compiler. That is about 4% of the servers' CPU, and the tail under failures matters more.

Much of that cost is one lost intrinsic: [each capturing lambda](broker-costs.md#each-change-alone) is then allocated through JNI.

`bin/verdict` also runs the compiler threads at nice 8. With that and the trap limits, the longest checkouts of four faults on two-core
machines fell from 782, 1,114, 639 and 766 ms to 498, 750, 422 and 479 ms (one pair). A local cluster keeps the normal priority,
since the lower one did not help its cold start.

## The cold start: not solved

5,000/s from the first second, for 24 s. Cells are ranges over machines, in seconds.

| Version and options | Runs | p50 | p99 |
|---|---|---|---|
| 0f093a1, the previous release | 4 | 0.18–2.5 | 3.3–11.9 |
| 3629122 and 00d131c, before this round | 4 | 1.0–3.6 | 7.9–12.5 |
| ... with C1 only | 3 | 0.07–0.11 | 2.6–3.3 |
| ... with JDK 25's AOT cache from a training run | 1 | 3.5 | 9.1 |
| ... with that cache, and C2's thresholds ten times higher | 1 | 0.42 | 8.7 |
| 0636803: generated codecs, the resend budget, and no demotions under saturation | 4 | 0.14–4.9 | 3.6–8.9 |
| ... with less inlining (50, 500, 6) | 4 | 0.09–2.4 | 3.3–7.9 |
| ... and no uncommon traps | 4 | 0.21–3.5 | 4.0–9.2 |
| ... or both compilers at nice 8 | 4 | 0.23–1.7 | 4.0–6.5 |
| ... or C2 at idle priority | 4 | 0.29–3.0 | 5.1–7.4 |

The final options at ddb81ad, against the release, one pair on each of four machines. Cells are p50 / p99 in seconds.

| | | | | |
|---|---|---|---|---|
| 0f093a1 | 0.30 / 4.1 | 0.25 / 3.8 | 1.6 / 8.2 | 1.3 / 7.9 |
| ddb81ad | 0.56 / 5.8 | 0.37 / 5.2 | 6.4 / 11.6 | 3.9 / 8.1 |

**The cold start is worse than the release's in all four pairs.** Less inlining would probably close that gap, but its 7% of a warm loop
is capacity that the stand-in needs under failures.

No option beats the differences between machines, except C1 alone. That
costs too much later, so it suits only a short-lived cluster (`VERDICT_SERVER_JAVA_OPTS=-XX:TieredStopAtLevel=1`).

**Wrong guess:** that an AOT cache would help. It stores classes and profiles but no compiled code, so each JVM still compiles everything.
A warm-up before serving was not built: it needs a three-node cluster inside the process, since the profile of a single replica lacks replication.

## The storm's onset

On the stand-in, the throughput halved for up to 10 s when the storm began, and refusals followed. It did so with admission off too, and the load's *arrivals* fell behind their schedule.
A sample of all threads showed why: the load's JVMs discarded their compiled code and took 6.5 cores to compile it again, while the brokers' compilers took 5 more at the event loops' priority.
Each load process runs 75 producers, so it is far busier than an application instance.

Local nodes and load processes now get all of a server's compiler options, from `CompilerOptions`. Comparisons with release 0.3.0 give it the same options. Each row is one run on JDK 25, and the two changes were not measured apart.

| `failures` at 40,000/s | Commits in the storm's first three seconds, thousands | Refusals | p99 afterwards, ms |
|---|---|---|---|
| 32 cores, before | 13, 22, 53 | 169 | 624 |
| 22 cores, before | 8, 22, 38 | 115,350 | 885 |
| 22 cores, after | 17, 48, 41 | 0 | 742 |

With these options, 40,000/s at once on a new stand-in had a p99 of 3.2 s and no refusal, against 22.6 s in an earlier run on another machine. Nearly all of that is the lag of the load's own cold JVMs.

**Wrong guess:** that idle-priority work on the same machine does not disturb a run. With the kernel's automatic grouping, each shell's processes get an equal share whatever their own priority is.

## The collector of a local node

A local broker with one processor had the serial collector. With 10,000 producers on the medium setup, its full collections took 280 ms, so brokers were demoted and the p99 was 2,062 ms.
With G1 it was 108 ms, for 9% more server CPU (one run each). A local node now gets G1 unless the machine has fewer processors than nodes.
