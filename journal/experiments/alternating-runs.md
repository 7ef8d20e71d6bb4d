# Alternating runs against the previous release

The question was whether the fault isolation work changed the checkout at 40,000/s on one machine.
**Without faults there is no measurable gain. Under `failures` on the stand-in, the new version is
worse in all three pairs.** Both versions miss T1, T2 and T10. The last sections cover later commits.

## Method

The baseline is 0f093a1: the released ee0c07c with the new load generator, its faults, and a bound on a
slow peer's buffers. Each series ran on its own otherwise idle virtual machine with 32 AMD EPYC cores, on
Temurin 25, after `bin/verdict --help` had built each checkout. Every run had a new cluster. Rows are in
the order of the runs, and none is left out. Only the new version samples the timeline.

Every history check passed, and no measured interval counted a failed checkout or an `UNKNOWN`.
Latencies are in milliseconds. CPU is the servers' microseconds per committed checkout. vCPU wait is the
total time that the machine's CPUs waited for the host during the whole run, in seconds.

## Compact, without faults

```sh
scripts/summarize-benchmark compact workloads/checkout \
  --set 'rate=0s:500,25s:40000' --set warmup=35s --set duration=25s
```

| Commit | Commits/s | p50 | p99 | p99.9 | Maximum | CPU | Refusals | vCPU wait |
|---|---|---|---|---|---|---|---|---|
| 0f093a1 | 39,540 | 22 | 54 | 75 | 106 | 378 | 0 | 9 |
| 8911c69 | 39,512 | 23 | 57 | 86 | 138 | 364 | 0 | 43 |
| 0f093a1 | 39,539 | 23 | 46 | 74 | 139 | 360 | 0 | 42 |
| 8911c69 | 39,532 | 19.6 | 59.6 | 98.5 | 178 | 383 | 0 | 14 |
| 0f093a1 | 39,535 | 19.6 | 92.5 | 141 | 196 | 371 | 0 | 5 |
| 8911c69 | 39,550 | 16.6 | 77.4 | 123 | 180 | 384 | 0 | 4 |

## Stand-in

Both workloads ran in turn on one cluster.

```sh
directory=$(mktemp -d)
printf 'extends = %s/workloads/checkout\nrate = 0s:200, 15s:1500, 80s:40000\nwarmup = 95s\nduration = 30s\n' \
  "$PWD" >$directory/checkout
printf 'extends = %s/workloads/failures\nrate = 0s:1000, 18s:40000\nwarmup = 32s\nduration = 60s\n' \
  "$PWD" >$directory/failures
CLUSTER_OPTIONS='--set fault.injection.enable=true' \
  scripts/summarize-benchmark stand-in $directory/checkout,$directory/failures
```

### Without faults

| Commit | Commits/s | p50 | p99 | p99.9 | Maximum | CPU | Refusals | vCPU wait |
|---|---|---|---|---|---|---|---|---|
| 0f093a1 | 39,569 | 87 | 142 | 165 | 206 | 431 | 0 | 255 |
| fcfbb00 | 39,581 | 69 | 97 | 111 | 147 | 459 | 0 | 60 |
| 0f093a1 | 39,586 | 63 | 95 | 109 | 135 | 462 | 0 | 5 |
| fcfbb00 | 39,580 | 60 | 86 | 98 | 123 | 478 | 0 | 4 |
| 0f093a1 | 39,578 | 52 | 80 | 91 | 117 | 468 | 0 | 1 |
| fcfbb00 | 39,584 | 61 | 95 | 113 | 151 | 479 | 0 | 1 |

The host was contended during the first pair, most of all during the baseline's run.

The largest stages of the new version's median checkout, as ranges over the three runs:

| Stage | Compact | Stand-in |
|---|---|---|
| `partition_replication` | 4.2–5.7 | 14.1–16.3 |
| `shard_replication` | 2.9–4.1 | 13.2–15.6 |
| `key_lookup` | 1.1–1.7 | 6.1–7.3 |
| `to_partition` | 1.1–1.5 | 4.7–5.1 |
| `fetch_wait` | 1.6–2.0 | 4.1–4.7 |
| `pacing_at_most`, a part of all stages | 4.9–7.6 | 30.0–35.0 |
| For comparison, the median fsync | 0.6–0.8 | 1.9–2.6 |

### Failures

Every run had the same faults: pause node 2, kill 3, pause 28, pause 5, kill 7 and pause 59.

| Commit | Commits/s | p50 | p99 | p99.9 | Maximum | CPU | Refusals | Elections | Partition leader changes |
|---|---|---|---|---|---|---|---|---|---|
| 0f093a1 | 40,083 | 625 | 2,550 | 3,193 | 7,328 | 445 | 279,117 | 6 | 132 |
| fcfbb00 | 44,111 | 590 | 13,410 | 20,316 | 31,048 | 428 | 4,183,682 | 8 | 131 |
| 0f093a1 | 39,573 | 476 | 2,026 | 2,378 | 2,574 | 465 | 3,353 | 6 | 132 |
| fcfbb00 | 43,435 | 655 | 11,370 | 18,399 | 28,262 | 449 | 3,822,460 | 5 | 195 |
| 0f093a1 | 39,598 | 468 | 1,741 | 1,918 | 2,322 | 466 | 1,702 | 6 | 132 |
| fcfbb00 | 42,082 | 480 | 4,854 | 7,786 | 14,123 | 462 | 1,627,664 | 5 | 224 |

A rate above 39,600/s is the warm-up's backlog, which commits during the measured time. So neither the
new version's higher rate nor its lower CPU per checkout is a gain.

The next table has the highest per-second p99 of each 8 s. The ramp ends at 18 s, the storm starts at
22 s, the measured time at 32 s, and the first pause at 33 s.

| Commit | 0 s | 8 | 16 | 24 | 32 | 40 | 48 | 56 | 64 | 72 | 80 | 88 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 0f093a1 | 1,237 | 213 | 8,520 | 9,437 | 3,211 | 3,981 | 2,654 | 2,228 | 1,245 | 1,343 | 2,507 | 860 |
| fcfbb00 | 631 | 295 | 10,027 | 28,574 | 22,413 | 15,794 | 9,306 | 2,998 | 717 | 1,130 | 1,573 | 553 |
| 0f093a1 | 827 | 171 | 5,145 | 6,062 | 2,097 | 1,737 | 2,163 | 2,474 | 1,319 | 1,114 | 1,827 | 877 |
| fcfbb00 | 537 | 237 | 11,731 | 26,214 | 19,792 | 15,008 | 7,930 | 2,277 | 1,581 | 1,507 | 1,556 | 610 |
| 0f093a1 | 1,163 | 115 | 5,014 | 5,079 | 1,925 | 1,925 | 1,917 | 1,909 | 770 | 1,114 | 1,974 | 684 |
| fcfbb00 | 692 | 223 | 5,964 | 15,532 | 8,913 | 4,129 | 2,834 | 1,622 | 795 | 954 | 1,434 | 676 |

Both versions fall behind when the storm starts, before any node fails. The new version falls about three
to four times as far behind, and needs 25 to 40 s to recover. From 64 s on, its worst second is lower than
the baseline's: 1,434–1,581 against 1,827–2,507.

**The cause is not isolated.** The load processes had run for only 22 s when the storm started, so their
compilation may contribute; both versions had that ramp. The next experiment is `storm` alone after a
long warm-up, with its timeline and the reasons of its refusals.

The longest checkout that overlaps each fault, and the peak resident memory of the whole run:

| Commit | Pause 2 | Kill 3 | Pause 28 | Pause 5 | Kill 7 | Pause 59 | Controller MiB | Broker MiB |
|---|---|---|---|---|---|---|---|---|
| 0f093a1 | 13,435 | 7,340 | 2,916 | 2,392 | 1,532 | 2,720 | 1,064 | 528 |
| fcfbb00 | ∞ | ∞ | ∞ | ∞ | ∞ | ∞ | 1,139 | 542 |
| 0f093a1 | 2,212 | 1,860 | 2,474 | 2,589 | 1,335 | 1,999 | 1,046 | 527 |
| fcfbb00 | ∞ | ∞ | ∞ | ∞ | ∞ | ∞ | 1,130 | 549 |
| 0f093a1 | 2,032 | 2,146 | 2,146 | 2,023 | 1,270 | 2,327 | 1,054 | 524 |
| fcfbb00 | 22,413 | 22,413 | 6,062 | 1,933 | 1,458 | 2,212 | 1,105 | 546 |

A failed checkout has an infinite latency. The measured time counted none, so checkouts of the warm-up
probably failed in those two runs. Their histories were not kept.

## Not measured

A delay of 200 ms on one broker or one controller, and any commit after fcfbb00. The measured times are
shorter than the 5 minutes of a headline figure.

## Leads on the storm's onset

Single runs of `failures` on the stand-in, on another 32-core machine.

| Variant | Result |
|---|---|
| fcfbb00 | Commits fell from 40,000/s to 10,000/s in the storm's first second, and stayed at 9,000 to 25,000/s for 10 s, with 10 demotions and 3 elections. Later they stayed below the offered rate at a commit p50 of 686 ms; 101,659 checkouts failed |
| The baseline | Commits fell to 16,000/s and were above the offered rate 8 s later. Its backlog reached 134,000 under the failures |
| No deferral, and a fixed admission target of 1 s | It fell behind in the cold ramp, before any fault, with about 30 demotions and 90 links wrongly judged failed. So it shows nothing about either change |

Two mechanisms are suspect. While 65 JVMs compile, pauses pass for faults, and each demotion or detour adds resends and cold code.
And `AdmissionController` freezes its baseline while a limit is in force, so the storm's longer round trips count as a queue.
The second was confirmed later; see [decisions/overload.md](../decisions/overload.md#fixed-targets-and-a-floor) and [decisions/resends.md](../decisions/resends.md).

## After the resend budget: elections overload the stand-in

The storm's onset was [the clients' resends](../decisions/resends.md), and is fixed. **`elections` now overloads the saturated stand-in, and that is not fixed.**
These runs used one 32-vCPU machine, of which the host took up to 9%. The series of `workloads/cluster-faults` was stopped after one pair, to look for the cause.

| p50 / p99, ms | Storm | Elections | Failures | Failed checkouts | Refusals | History check |
|---|---|---|---|---|---|---|
| 0f093a1 | 881 / 10,289 | 852 / 2,900 | 926 / 3,523 | 0 | 5.7 million | passed |
| fc3ab6c | 586 / 5,538 | 21,758 / ∞ | 32,899 / ∞ | 2,271,707 | 39.7 million | **96 late answers** |

fc3ab6c also stalled for several seconds at the end of its ramp, for an unknown reason. It drained that backlog at 70,000/s, and carried 40,000/s in the storm.
At the first deposal it fell to 11,000-16,000/s, and never regained the offered rate. The late answers were [timed on a lagging loop](../decisions/overload.md#late-calls-on-a-supplied-loop).

| Shorter runs of fc3ab6c | Commits/s in the storm | With elections |
|---|---|---|
| A ramp of 65 s, which already left a backlog | 28,000-42,000 | 14,000-30,000 |
| A ramp of 80 s, **without deferral** | 33,000-46,000 | 14,000-22,000 |

So deferral is not the cause, although its scans and reads took 7 to 10% of each profiled node. In the second run about 100 threads were runnable, and the profiled controller's
loops got 0.36 of a core. A controller's heap of 662 MiB filled, and 16 of the run's elections were for silence. The inferred mechanism: each election makes the brokers
repeat three votes per pending commit, where the release repeats one request. A starved loop does not finish them before the next election repeats them all.
On separate machines the same workload has a p99 of 770 ms, but the slow last answers after `handover` fit that mechanism too.
To try: repeat the votes oldest first within a window that the new leader's decisions advance, and admit fewer calls until it has caught up.

The collection logs also showed two full collections in every broker's first minute, of up to 1.6 s, for the metaspace's growth. A broker that pauses that long is demoted.
A local cluster's nodes now start with a larger threshold; the gain was not measured.

## The compact setup at 50440ed

One run of each workload in turn on one cluster, not alternated. Every history check passed.

| | Result | Met |
|---|---|---|
| T2 | p50 18.9 and p99 70.7 ms, at 370 µs. In the slowest 1%: earlier transactions 21, partition replication 19, to the partition 12, fetch wait 12 | no |
| T3 | 119,935/s at p99 211 ms and 146 µs | no |
| T4 | commit p50 1.5 ms, native | at the limit |
| T15 | 76,525/s of 160,000 offered, which is 64% of the peak, at commit p99 1,349 ms and 254 µs; no `UNKNOWN`. The cause was not examined | no |
