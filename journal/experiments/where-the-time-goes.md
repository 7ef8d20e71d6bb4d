# Where the time goes

## Question

One machine cannot run 65 nodes at 40,000 checkouts/s without the nodes competing for processors, and it has no real network. On separate machines:
which resource or wait sets the checkout's latency, what sets the highest rate, and does the storm's onset still cause refusals when each node has its own cores?

## Method

The cluster had 5 controllers of 8 cores, 60 brokers of 4 cores in three racks, and 16 machines for the load, each a virtual machine with JDK 25 and default settings.
Their packets pass through a tunnel on each machine's own cores. `bench` ran `workloads/checkout` for 40 s and `workloads/failures` for 100 s, once each, with the consumers'
`receive.buffer.bytes=-1`, and both history checks passed. The stages come from [its timeline](checkout-timeline.md), and the machines' time from `scripts/measure-machine-time`.

**The limit** counts the protocol's sequential steps: eight hops, half a fetch cycle, two fsyncs, and two waits for a controller's packet budget. An idle hop takes 1.2 ms here, an fsync 0.5 ms and
each wait 1.5 ms. The storm adds a mean of 25 ms to each of those nine hops, which gives 240 ms. A failover cannot be noticed in less than the storm's longest round trip of 100 ms, and then needs at least six more hops.
So the limit for a checkout that meets one is about 500 ms.

## Commit a0e45a42, at 40,000 checkouts/s

Times are in milliseconds. A stage's two figures are its means for the typical checkout and for the slowest 1%.

| | Limit | Without faults | Limit | Under `failures` |
|---|---|---|---|---|
| **p50; p90; p99; p99.9** | **15** | **106; 161; 253; 367** | **240; p99 500** | **408; 542; 1,061; 1,296** |
| The same for release 0.3.0 | | 144; p99 501; 1,004 | | 468; 674; 1,210; 1,649 |
| To the slowest partition | 1.2 | 9 / 28 | 26 | 41 / 42 |
| Its replication | 2.9 | 12 / 62 | 53 | 85 / 90 |
| The vote's pacing, resends and hop | 2.7 | 15 / 24 | 28 | 43 / 114 |
| The shard's key lookup and replication | 2.9 | 25 / 38 | 53 | 88 / 127 |
| The push, or the answer | 2.7 | 13 / 32 | 28 | 39 / 56 |
| Waiting for earlier transactions | 0 | 13 / 47 | 0 | 25 / **660** |
| The fetch | 2.4 | 19 / 66 | 52 | 88 / 67 |
| **Cores of a broker: median; 90%; last** | | | | |
| Computing, in its event loops and log writer | | 0.53; 0.60; 0.74 | | 0.53; 0.59; 0.73 |
| Sending: the tunnel and kernel workers | | 1.34; 1.45; 1.56 | | 1.17; 1.24; 1.39 |
| Idle, waiting for the disk | | 0.34; 0.41; 0.43 | | 0.33; 0.37; 0.37 |
| Taken by the host | | 0.19; 0.70; 1.46 | | 0.13; 0.45; 1.03 |
| Idle, waiting for messages | | 1.42; 1.68; 1.77 | | 1.75; 2.02; 2.23 |
| Event loops that wait for a processor | | 0.25; 0.32; 0.39 | | 0.20; 0.24; 0.34 |
| Packets received per second | | 9,300; 10,400; 10,800 | | 6,200; 6,600; 7,100 |
| **Cores of a controller: median; last** | | | | |
| Computing | | 0.83; 0.96 | | 0.78; 0.85 |
| Sending | | 1.73; 1.89 | | 1.50; 1.71 |
| Idle, waiting for the disk | | 0.28; 0.33 | | 0.24; 0.26 |
| Taken by the host | | 1.18; 1.47 | | 0.34; 1.56 |
| Idle, waiting for messages | | 3.78; 4.85 | | 4.80; 5.60 |
| Packets received per second | | 21,700; 25,700 | | 10,700; 13,800 |

The rows of cores that add several threads add their quantiles.

**Why the last were last.**

- **Without faults, a slower machine.** In each of the five worst seconds, the host took 1.8 to 3 cores from one controller. Over all seconds, the p99 correlates with that share (0.52) and not with collections.
  The typical checkout is slow for another reason: a broker handles 14 packets per checkout, which cost 2.5 times its own work, and every hop queues for processors on both machines.
- **Under `failures`, waiting for others.** The slowest 1% are mostly bystanders. A partition gets 60 writes a second, so within about 200 ms of a fault nearly every partition holds a transaction that waits for the failed node.
  A broker's failure costs as much as a controller's. The typical hop takes 42 ms and not 25, because a delayed message also holds back the later ones on its connection.

So the failovers must release the bystanders sooner, and the calm path must send fewer packets.

## Beyond that rate

| Load | Result | What stopped it |
|---|---|---|
| Steps from 80,000 to 300,000/s | At most about 150,000/s committed. The check **failed** with stalled readers, in a run without the receive buffer setting. 2,394 calls ended as `UNKNOWN` | The load machines, at 38,000 packets/s each way: direct writes cost four packets per checkout. Brokers and controllers stayed a third idle. Brokers were demoted as slow 30 times, without any fault |
| `workloads/sale` | 70,000 to 100,000/s of 120,000/s, and 2.6 million checkouts failed. The run was stopped without a check | The load machines again, which had under one idle core. An idle producer sends 9 packets a second, so 10,000 of them take half of a broker's packets at 40,000/s. After the load, 1.5 million records [stayed undelivered](#the-undelivered-records) |

**Mistake:** the first runs left the stock consumers' receive buffer at 64 KiB, beside packets of 60,000 bytes. The fetch then took 940 to 1,430 ms of the slowest 1%, and the p99 was 814 and 1,479 ms.

## After the write ticks and the first failover changes

The question for a second cluster was whether the gains of one machine and of the simulator hold on a real network. Its host took 1 to 4 cores from each controller. Each row is one run, and every check passed.

| Commit | Without faults: p50; p99; CPU each | Packets of a broker | Under `failures`: p50; p99; p99.9; CPU each |
|---|---|---|---|
| af02dec3 | 146; 387; 959 µs | 8,700/s | 453; 1,652; 2,693; 827 µs |
| a0e45a42 | 146; 387; 1,001 µs | 9,400/s | 442; 1,249; 2,134; 888 µs |

**They did not hold.** A tick of 4 ms merged little at 1,000 writes a second and loop, so ticks now follow the round trip. The failovers' onsets were 10% shorter on average, but other seconds set the p99.
Those were planned handovers of a shard to a restarted, cold controller, and a broker on a slow host. The same kind of handover had set the p99 on the first cluster. A restarted controller therefore now warms up while it follows.

## The sale

Each row is one run on 60 brokers. The later ones had 32 load machines, and shorter warm-ups than the workload's.

| Commit | Commits/s of 120,000 | Failed checkouts | Check |
|---|---|---|---|
| a0e45a42, with 16 load machines | 70,000 to 100,000 | 2.6 million | stopped |
| af02dec3 | about 110,000 before the zone's loss | 1.3 million | stopped |
| 03f5ddda | 95,000 to 129,000 before it, and 82,000 during it | 442,000 | **failed**: 265 readers stalled, the listed one for 25 s from the zone's loss |

**The target is missed by far.** In the last run the median was 586 ms before any fault, and callers retried 72 million refusals. A broker received 20,400 packets a second, and a controller 18,900. No event loop was saturated on average,
and the tunnels were about 60% busy. Brokers were demoted as slow eleven times before the zone failed, at round trips of 100 to 260 ms. Whether their hosts or their load caused that was not separated.
With the zone silent, two thirds of the brokers must carry all of it, and these machines cannot. The readers probably stalled because [a slow broker was demoted as the zone fell silent](../bugs/kafka-clients/consumer-asks-a-silent-zone.md#a-silence-beside-another-demotion-open).

A quarter of the cluster, with 15 brokers and the same rate on the hot partition, passed its check three times. It had a p50 of 104 ms and a p99 of 374 ms at 32,000/s, and committed 57,000 of 60,000/s while brokers paused.

### The undelivered records

In the first two sales, a tenth of the records was never delivered, although the cluster was healthy and had no open transaction.

**Wrong guesses:** paced disk reads that starve a lagging consumer, retention, and the hot partition. Neither one machine nor the quarter-size cluster reproduced it.

A consumer that logged its state showed partitions that waited for the validation of their position. Its process had used all 20,000 file descriptors, so it could not connect to their new leader.
The runs had forced one load process per machine, and each of its 312 producers had opened up to 120 direct connections, even for one write a second. The hot partition's leader reached its connection limit for the same reason.
Only busy producers now connect to the leaders.

## The final code beside release 0.3.0

Single runs on these machines differ more than the changes do. So the question for a last cluster is whether `failures` has a lower p99 than release 0.3.0 in three alternating runs.

Commit 3e7bbbd4 and the release alternated on one cluster, each with new nodes, a warm-up of 55 s and 100 s of `failures`. Every check passed, and no checkout failed or ended as `UNKNOWN`.

| Run | Version | p50 | p99 | p99.9 | Refusals | Server CPU each |
|---|---|---|---|---|---|---|
| 1 | new | 463 | 1,118 | 1,697 | 0 | 746 µs |
| 2 | 0.3.0 | 561 | 1,888 | 3,254 | 4,625 | 933 µs |
| 3 | new | 445 | **4,020** | 5,374 | 20,617 | 774 µs |
| 4 | 0.3.0 | 459 | 1,079 | 1,449 | 0 | 940 µs |
| 5 | new | 530 | 1,594 | 2,298 | 0 | 770 µs |
| 6 | 0.3.0 | 501 | 1,935 | 2,984 | 156,658 | 962 µs |

**The CPU cost fell by 19%, and the p99 shows no gain.** The target of 800 ms is missed. The table of the new code follows, with one further run of 30 s without faults.

| | Limit | Without faults | Limit | Under `failures`, run 5 |
|---|---|---|---|---|
| **p50; p90; p99; p99.9** | **15** | **121; 201; 353; 572** | **240; p99 500** | **530; 987; 1,594; 2,298** |
| To the slowest partition, with its tick | 1.2 | 15 / 72 | 26 | 52 / 131 |
| Its replication | 2.9 | 17 / 73 | 53 | 92 / 256 |
| The vote's pacing, resends and hop | 2.7 | 10 / 33 | 28 | 51 / 133 |
| The shard's key lookup and replication | 2.9 | 19 / 21 | 53 | 105 / 204 |
| The push, or the answer | 2.7 | 9 / 56 | 28 | 50 / 165 |
| Waiting for earlier transactions | 0 | 34 / 71 | 0 | 93 / **902** |
| The fetch | 2.4 | 17 / 108 | 52 | 90 / 119 |
| **Cores of a broker: median; 90%; last** | | | | |
| Computing | | 0.46; 0.56; 0.66 | | 0.39; 0.45; 0.55 |
| Sending | | 1.00; 1.17; 1.40 | | 0.78; 0.88; 1.01 |
| Idle, waiting for the disk | | 0.22; 0.31; 0.43 | | 0.12; 0.16; 0.17 |
| Taken by the host | | 0.41; 1.45; 2.54 | | 0.66; 1.66; 2.38 |
| Idle, waiting for messages | | 1.73; 2.27; 2.42 | | 2.04; 2.58; 3.22 |
| Packets received per second | | 6,900; 7,800; 9,200 | | 4,400; 5,000; 5,700 |
| **Cores of a controller: median; last** | | | | |
| Computing | | 0.88; 0.92 | | 0.72; 1.00 |
| Sending | | 1.86; 1.95 | | 1.22; 1.48 |
| Taken by the host | | 0.87; 2.63 | | 1.55; 3.18 |
| Idle, waiting for messages | | 3.85; 4.67 | | 4.22; 4.98 |
| Packets received per second | | 22,100; 22,800 | | 6,700; 10,800 |

**What stands in the way.**

- **One slow machine delays every checkout.** Its open transactions hold back nearly all partitions, which is 902 of the slowest 1%'s 1,931 ms. These hosts take up to 3 cores from a machine at any time, and that varies more than the two versions do.
- **A shard's return to its preferred controller is as costly as a failure.** Run 3's p99 is one such return, to a controller that had restarted and finished its warm-up. For the next 8 s its busiest thread ran
  63 to 88% of the time, its compiler took up to 0.8 cores and its host about 2. The shard was then taken from it as silent. Its other intervals had a worst second of at most 979 ms. So the warm-up is not enough.
  A later analysis [found a slow machine rather than cold code](../decisions/deferred-shard-return.md), and such returns are now deferred.

## Release 0.4.0, at 40,000 checkouts/s

These are [the final runs](separate-machines.md#questions-for-release-040): the one without faults, and the best and the last under `failures`.

| | Limit | Without faults | Limit | `failures`, run 1 | `failures`, run 7 |
|---|---|---|---|---|---|
| **p50; p90; p99; p99.9** | **15** | **140; 259; 521; 975** | **240; p99 500** | **422; 535; 712; 912** | **476; 688; 1,284; 2,234** |
| To the slowest partition, with its tick | 1.2 | 17 / 71 | 26 | 47 / 52 | 54 / 102 |
| Its replication | 2.9 | 21 / 70 | 53 | 82 / 105 | 87 / 115 |
| The vote's pacing, resends and hop | 2.7 | 9 / 21 | 28 | 41 / 55 | 42 / 45 |
| The shard's key lookup and replication | 2.9 | 16 / 18 | 53 | 83 / 85 | 85 / 85 |
| The push, or the answer | 2.7 | 10 / 52 | 28 | 42 / 128 | 44 / 179 |
| Waiting for earlier transactions | 0 | 37 / 226 | 0 | 40 / 208 | 57 / 471 |
| The fetch | 2.4 | 29 / 241 | 52 | 86 / 106 | 106 / 531 |
| **Cores of a broker: median; 90%; last** | | | | | |
| User time | | 0.35; 0.46; 0.63 | | | 0.29; 0.37; 0.51 |
| System time | | 0.82; 0.97; 1.01 | | | 0.59; 0.69; 0.84 |
| Idle, waiting for the disk | | 0.19; 0.28; 0.38 | | | 0.12; 0.15; 0.18 |
| Taken by the host | | 0.45; 2.07; 2.69 | | | 0.57; 1.89; 2.35 |
| Idle, waiting for messages | | 1.72; 2.15; 2.57 | | | 2.11; 2.60; 3.02 |
| Packets received per second | | 4,400; 5,200; 5,600 | | | 3,300; 3,500; 3,700 |
| **Cores of a controller: median; last** | | | | | |
| User time | | 0.71; 0.76 | | | 0.63; 0.76 |
| System time | | 1.52; 1.59 | | | 1.10; 1.14 |
| Taken by the host | | 0.75; 2.12 | | | 0.86; 2.37 |
| Packets received per second | | 11,400; 12,600 | | | 4,800; 5,700 |

**What stands in the way.** Under `failures`, the best run is within 1.8 times the limit at the p50 and 1.4 times at the p99. The two runs differ little in the shard's stages.
They differ in the fetch, the answer and the wait for earlier transactions, which is where a broker or a load machine without CPU shows. One such machine still delays most checkouts, since its open transactions hold back nearly all partitions.
Without faults the path is nine times its limit. Every stage is slow by a similar factor, while the event loops are idle for most of the time, which points to the wake-ups and the tunnel of each hop.

## Before the speed work of release 0.5.0

Commit c8978050 ran on one machine of 32 vCPUs with JDK 25, once per column, and every history check passed. The nodes and the load share that machine, so its cores stand for all machines.
The sale is `workloads/compact-sale`, and its cores are those of its last 18 s, at 90,000/s. The peak is `workloads/peak` after 25 s.

**The limits.** That of `failures` is counted above. The others are those of a prototype between real JVMs, which batches every hop and has the same messages and fsyncs but no logic: 6 ms at 40,000/s, and 30 ms and 23 µs at 200,000/s.

| | `failures`, 5+60, disk | Sale, 3+6, disk | Sale, in memory | Peak, in memory |
|---|---|---|---|---|
| Limit of the p50; of the p99, ms | 240; 500 | 6 to 30 | 6 to 30 | 30 |
| **p50; p90; p99; p99.9, ms** | **381; 490; 663; 926** | **26; 61; 158; 233** | **17; 30; 77; 184** | **87; 113; 143; 171** |
| Commits per second; refusals | 39,600; 0 | 89,000; 1,464 | 89,000; 0 | 165,300; 0 |
| Server CPU; load CPU, µs | 467; 128 | 180; 108 | 177; 116 | 101; 56 |
| **Stages: typical / slowest 1%, ms** | | | | |
| In the application and the client | 2 / 52 | 1 / 8 | 1 / 2 | 1 / 1 |
| To the slowest partition | 45 / 48 | 4 / 25 | 3 / 19 | 12 / 21 |
| Its replication | 75 / 132 | 6 / 43 | 3 / 23 | 21 / 29 |
| The vote | 38 / 53 | 2 / 15 | 1 / 8 | 8 / 15 |
| The shard | 78 / 80 | 4 / 9 | 3 / 7 | 5 / 6 |
| The push, or the answer | 37 / 59 | 2 / 27 | 1 / 10 | 6 / 12 |
| Waiting for earlier transactions | 27 / **231** | 3 / 40 | 1 / 25 | 15 / 33 |
| The fetch | 78 / 70 | 5 / 29 | 4 / 18 | 21 / 38 |
| **Cores** | | | | |
| Computing (user time) | 17.5 | 14.3 | 15.3 | 17.3 |
| Sending and writing (system time and interrupts) | 6.9 | 7.0 | 6.3 | 8.2 |
| Idle, waiting for the disk | 2.3 | 2.7 | 0 | 0 |
| Idle, waiting for messages | 5.2 | 7.9 | 10.3 | 6.4 |
| Nodes' loops: running; waiting for a processor | 13.8; 7.5 | 11.0; 1.3 | 11.3; 0.8 | 13.7; 1.2 |
| Producers' eight loops, running | 4.0 | 5.3 | 5.4 | 7.4 |
| The disk, MB/s; packets per second | 471; 389,000 | 887; 568,000 | 1; 584,000 | 0; 806,000 |

**Why the last were last.** Under `failures` they waited for others: for earlier transactions that a failed node held open. The storm's first second, which that run does not measure, committed half of its arrivals.
In the sale, the disk doubles the p99. At the peak, the brokers' twelve loops and the producers' eight each run over 90% of the time, so the idle cores only lack threads.

**The sale's failures did not reproduce** with `bench` on this machine, whose processors are faster than the testers'. Three other cases did, on 5+12 nodes in memory, and alike for release 0.4.0 and c8978050:

| Case | 0.4.0, two runs | c8978050, two runs |
|---|---|---|
| `disturbances`: p99; failed checkouts; refusals | 9.6 s; 2,556; 2.5 million. Unbounded; 33,664; 8.5 million | 6.9 s; 1; 1.2 million. Unbounded; 61,555; 8.6 million |
| 200,000/s offered: commits per second; commit p99 | 69,900; 606 ms. 63,800; 572 ms | 76,700; 578 ms. 73,300; 559 ms |
| `many-producers-bursts`: failed checkouts; `UNKNOWN` | 59,644; 26. 513,394; 0 | 156,287; 9. The second run timed out |

The host withheld 2 to 3 cores from the second pair, and 7 from a third, which timed out. The stall of 2 s caused nearly all refusals of `disturbances`. The first burst lowered the throughput below the steady rate
for the rest of the run, while the load took 13.5 cores. So the work went to the credits, the disk's queue, cold code in failovers, the cost of a waiting producer, and the brokers' loops.

## After the speed work of release 0.5.0

Commit 29face07 ran `failures-onset` once for 40 s on the same machine, with 5+60 nodes on the disk. Unlike the run above, it measures the storm's onset. The sale and the peak were not repeated.
[The figures of 0.5.0](figures-0.5.md) have the other runs, the worse ones too, and what stands in the way.

| | Limit | `failures-onset` |
|---|---|---|
| **p50; p90; p99; p99.9, ms** | **240; p99 500** | **388; 542; 798; 1,023** |
| In the application and the client, typical / slowest 1% | 0 | 2 / **246** |
| To the slowest partition | 26 | 45 / 77 |
| Its replication | 53 | 77 / 114 |
| The vote | 28 | 38 / 60 |
| The shard | 53 | 83 / 95 |
| The push, or the answer | 28 | 35 / 72 |
| Waiting for earlier transactions | 0 | 28 / 132 |
| The fetch | 52 | 79 / 97 |
| Cores: computing; sending and writing | | 17.1; 6.4 |
| Idle, waiting for the disk; for messages | | 3.7; 4.6 |
| Nodes' loops: running; waiting for a processor | | 13.2; 7.1 |

**Why the last were last.** They waited in the load's processes, probably at the onset, when the load started only 35,000 of a second's 40,000 checkouts. The failed nodes' open transactions come second.
