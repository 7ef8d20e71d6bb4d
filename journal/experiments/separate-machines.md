# Separate machines

Every node and every load generator has its own virtual machine (AMD EPYC, 4 GiB per core, JDK 25,
fsync on). Their traffic passes through a user-space tunnel on each machine's own cores. An idle round
trip takes 2 to 3 ms, and a packet costs each end about 25 µs of CPU. Speeds vary between machines, and
the hypervisor takes up to 15% of a core.

## First runs

| Commit | Setup | Result |
|---|---|---|
| 58e4362 | 3 one-core brokers, 2,000/s | p50 70 ms, p99 719 ms. The tunnel took 37% of each broker, the JIT compiler 20%, and a collection up to 530 ms |
| 58e4362 | 60 brokers, 40,000/s, 6 load machines | **Failed.** One load machine got a double share, saturated at 7,000/s and never recovered. Its calls returned `UNKNOWN` after 10.06 to 11.2 s, which the check reports as `LATE_ANSWER`. No answer was wrong. G1 paused brokers for 30 to 120 ms |
| 83a996f | 15 brokers, 10,000/s, G1 | p50 37, p99 99, p99.9 194 ms |
| 83a996f | the same, ZGC on nodes and load | p50 38, p99 76, p99.9 98 ms |

**Bug:** `InitialRAMPercentage` sets no minimum heap. G1 shrank each heap to 95 MB and then grew it
inside a pause, touching every page: all 20 nodes paused for 2 to 3 s, and every broker was declared down.

**Wrong guess:** that pings caused most packets. The kernel's TCP counters include the tunnel's own
segments, which doubles them. A request costs three packets: itself, its response, and a delayed
acknowledgement, because each of the 39,000 connections is used only three times a second.

## Listeners accepted one connection per iteration

With 4,650 producers opening at once, one controller never became reachable. With 1,240, one broker
of 40 stayed unreachable for the whole run: 70,428 calls returned `UNKNOWN` after the warm-up. Both had
overflowed their accept queue (201,144 and 88,285 times) while their loops were under 25% busy.

Netty's epoll listener compares the accepted descriptor with the number of bytes that it "attempted to
read", and so stopped after every accept, whatever `maxMessagesPerRead` said. A paced loop took about
1,000 connections a second. Once the queue of 4,096 held more than the clients' timeout of 3 s, every
accepted connection had already been abandoned, and its replacement joined the end of the queue.
`respectMaybeMoreData(false)` fixes it; the test is `acceptsManyConnectionsInOneIteration`. Afterwards
6,000 producers opened in about 20 s.

## 200 brokers (T7): missed

One run of 09b0bad: 5 controllers of 8 cores, 200 brokers of 2 cores, 68 load machines, 20,000
partitions, 6,000 producers with 1.2 million connections, and a ramp to 100,000/s. It **failed** its
check with late answers, stalled readers and unresolved outcomes, and had no wrong answer.

| Arrivals/s | Commits/s | State |
|---|---|---|
| 17,500 | 16,400 | connections still opening, JVMs cold |
| 44,000 | 37,000 | each controller at about 115,000 TCP segments/s each way, half of them the tunnel's |
| 70,000 | 53,000 | the same segment rate; ICMP p99 above 100 ms |
| 100,000 | 5,000 to 16,000 | thousands of retransmissions a second, elections, reconnects |

**The controllers' packet rate is the limit**, about 58,000 a second each way on these machines. They
used 3.7 of 8 cores, and no event loop exceeded 85%. By arithmetic, each one receives 15,000 packets/s
for its announcements to 6,000 producers, 20,000 for its pushes, and 2 per commit. That leaves 11,500
commits/s each, or 57,000 in all, close to the 53,000 that the run reached. The commit relay
([decisions/commit-relay.md](../decisions/commit-relay.md)) removes the last two terms, but its threshold was then 16,000
commits/s per shard, so it never started. The threshold now counts producers too. [A second run](#200-brokers-with-the-relay-t7-missed) used it.

**Bug:** each election made the producers open a third connection to a controller. `max.connections` was
50,000 but the descriptor limit 20,000, so the next file that a controller opened halted it, and all
five did. Clients now get at most 3/4 of the limit, and all accepted sockets 7/8.

The machines' network opens its links on demand above 256 machines, which can add seconds; this run had 297.

## Shard count and leader placement

5 controllers and 3 brokers of 2 cores, 1,000/s on 50 partitions (the headline rate per partition), 4d44918.
The four clusters ran at the same time on different machines, whose idle p50 ranged from 15 to 34 ms, so
only large differences count. The failures are the storm and a random controller killed or paused every
10 s, for 100 s with each of two seeds. Concentration was an experiment: `Election.getRank` ignored the group id.

| Shards | Storm p50 / p99 / p99.9 | Failures p99 | Failures p99.9 | Elections | Server CPU in the storm |
|---|---|---|---|---|---|
| 1 | 365 / 466 / 608 ms | 1,333 and 1,231 ms | 1,710 and 2,022 ms | 5 and 3 | 1,654 µs |
| 5 on one node | 360 / 452 / 562 ms | 866 and 1,057 ms | 1,609 and 1,875 ms | 13 and 12 | 1,762 µs |
| **5, spread** | 374 / 465 / 513 ms | 1,552 and 1,403 ms | 1,747 and 1,785 ms | 15 and 12 | 2,130 µs |
| 15, spread | 357 / 445 / 548 ms | 1,527 and 1,573 ms | 1,779 and 1,939 ms | 44 and 44 | 2,256 µs |

Stalls make no difference, since any majority commits. Concentration lowers the p99 under failures by 0.1
to 0.7 s, because most failures then hit no leader, and leaves the p99.9 as it is. But one node would receive
every commit: 80,000 packets/s at 40,000 commits/s, above the limit found above. Five spread shards stay the
default; `state.shard.count=1` suits a cluster below about 10,000/s. Fifteen gain nothing.

## Replication peers per broker

15 brokers of 2 cores, 10,000/s with the Zipf stock key, 4d44918, on two sets of machines with similar
round trips. The experiment drew each follower at random from its rack. One run per row.

| | **Cells, 2 peers** | Random, 10 peers |
|---|---|---|
| p50 / p99 | 49 / 143 ms | 66 / 146 ms |
| p50 of the two later runs | 44 and 54 ms | 95 and 75 ms |
| Server CPU per checkout, three runs | 878, 926, 888 µs | 917, 1,022, 962 µs |
| TCP segments received per broker, median and busiest | 17,800 and 22,400/s | 22,900 and 27,000/s |
| Broker CPU, median and busiest | 1.23 and 1.37 cores | 1.33 and 1.39 cores |
| Longest checkout after a kill, and a pause | 551 and 1,483 ms | 756 and 1,444 ms |
| Healthy again after a disk wipe | 8.7 s | 14.3 s |

More peers neither lowered the busiest broker's load nor shortened a rebuild of this size (under 400 MB), so
cells stay. A rebuild that is limited by its sources' bandwidth would favour more peers, and was not measured.

## Collector and pacing on dedicated machines

15 brokers, 10,000/s, 09b0bad, the same machines, one run each. An ICMP round trip from the load machines to
the servers had a p50 of 2.8 ms and a p99 of 14 to 17 ms meanwhile.

| Variant | p50 | p99 | p99.9 | Server CPU |
|---|---|---|---|---|
| Defaults: G1, pacing up to 10 ms | 48 ms | 89 ms | 118 ms | 909 µs |
| Pacing up to 1 ms | 41 ms | 77 ms | 96 ms | 933 µs |
| ZGC on the nodes | 42 ms | 89 ms | 135 ms | 947 µs |

These differences are within those between runs, so the defaults stay.

## 60 brokers: T6 and the fault profiles

bc52e2c, 5 controllers of 8 cores, 60 brokers of 2 cores, and load machines of 4 cores (18 for T6, T15 and Kafka,
13 on a second set of machines for the faults). Every run passed its check. Each load machine ran:

```sh
bin/verdict bench --workload workloads/NAME --bootstrap-server BROKERS --processes 1 --threads 2 \
  --agent-count N --agent-index I --leader-address LEADER:9900 \
  --set consumers=N --set rate=0s:2000,20s:40000 --set warmup=32s --set duration=SECONDS
```

A cluster's first run had a ramp of 45 s and a warm-up of 75 s.

| Target | Runs | Result | Met |
|---|---|---|---|
| T6 latency | 3 of 50 s | 40,000/s; p50 105, 89, 81 ms; p99 253, 195, 183 ms; p99.9 325, 286, 273 ms; 609 to 645 µs of server CPU | **no** |
| T6 peak | 3 of 20 s | closed loop, 16 in flight per producer: 65,311, 71,074 and 73,430/s, p99 1,510, 533 and 559 ms; 26 times Kafka's best or more | yes |
| T8 storm | 1 of 300 s | no election; p50 432, p99 624, p99.9 712 ms | yes |
| T9 elections | 1 of 60 s | 120 elections; p99 909 ms; no `UNKNOWN` | yes |
| T10 failures | 1 of 100 s | p99 2,677, p99.9 3,301 ms; no `UNKNOWN` | **p99 no** |
| T11 leader failure | 1 of 100 s | shard leader: kill 939, pause 1,548 ms; partition leader: kill 8,934, pause 1,890 ms | **no** |
| T11 with the relay threshold per controller, 1 ms pacing and no poll interval | 1 of 92 s | shard leader: 747 and 1,711 ms; partition leader: 878 and 1,458 ms | **one of four** |
| T12 handover | 3 in 1 run | 60,129 pending calls, the rest refused and retried; the last answer 573 ms and the last new leader 711 ms after its end | yes |
| T13 hanging | 1 | readers released after 0.30 s (killed), 2.04 s (paused), 0.52 s (replaced), 9.98 s (alive, timeout 10 s) | yes |
| T14 quorum loss | 1 | first refusal after 1.48 s, longest refusal 33 ms; 59,757 pending calls answered 1.35 s after a majority served | **1 ms no** |
| T15 overload | 1 of 20 s | 200,000/s offered, 175,109/s committed; p50 9.4 s, 13,947 `UNKNOWN`, 218,166 refusals; memory of the nodes flat | **throughput only** |

Apache Kafka 4.4.0 ran `checkout-serial` on the T6 machines with `benchmarks/kafka/server.properties` and a 3 GiB heap,
once per cell for 20 s. Its rate was still rising, after 80 to 190 s of load, and more producers might raise it further.

| Kafka | 600 producers | 1,800 producers |
|---|---|---|
| without fsync | 1,625/s, p99 1.0 s | 2,469/s, p99 3.1 s |
| with fsync | 675/s, p99 3.4 s | 766/s, p99 17 s |

### The misses

- **T6.** A checkout waits for about six round trips, for the slowest of three brokers, and for earlier transactions in
  its partitions. One ICMP round trip under this load had a p50 of 3 ms and a p99 of 21 ms, G1 paused each node for 15 to
  40 ms now and then, and no event loop was more than half busy. The same load per broker gave p50 48 and p99 89 ms on
  15 brokers. The rest of the difference was not isolated; the controllers are at 55% of their packet limit.
- **Wrong guess:** that pacing mistook the hypervisor's stolen time for contention. With a limit of 1 ms instead of 30 ms,
  and no consumer poll interval, p50 was 88 and p99 201 ms, at 722 µs of CPU. The change was dropped.
- **T10.** Every second with a p99 above 2.4 s lay at a broker's pause. The cause within that was not measured.
- **T11.** The 8.9 s were not the broker's: two earlier failovers had left three shards on one controller, which reached
  124,000 segments/s while no single shard reached the relay threshold. The threshold now applies to the controller. The
  remaining figures include the 100 to 300 ms that a checkout takes here without a fault.
- **T14.** The longest of 761,148 refusals is wall time on a machine with collections and stolen time; their
  distribution was not recorded.
- **T15.** Consumers fell 4 million records behind, and admitted calls waited for seconds instead of being refused. The run
  also shows that the closed-loop peak was limited by its 9,600 calls in flight, not by the cluster.

### The largest cluster

Five controllers served 60 brokers and 600 producers at 175,000 commits/s through the relay, at 3.8 of 8 cores and with
the busiest event loop at 72%; the brokers' machines were saturated first. With 200 brokers and 6,000 producers they
stopped at 53,000/s without the relay. The next section has that size with the relay.

## 200 brokers with the relay (T7): missed

One run of d8895b2 on 255 machines: 5 controllers of 8 cores, 188 brokers of 2 cores and 12 of 4, and 50 load
machines of 4 cores (8 for the leader) with two processes each. It had 20,001 partitions, 6,000 producers and 100
consumers. These differed from the defaults: one event loop per broker, `retry.timeout=2s`, 2 GiB initial heaps for
the load, and the 12 busiest stock partitions were reassigned to the larger brokers, since the busiest takes 7% of
that topic. Each step lasted 15 s after a ramp of 4 s, so the JVMs were barely warm. Latencies are the medians of
the seconds' percentiles.

| Arrivals/s | Commits/s | Failed/s | p50 | p99 |
|---|---|---|---|---|
| 50,000, with connections still opening | 49,500 | 0 | 311 ms | 819 ms |
| **100,000** | **99,700** | under 1 | **436 ms** | **1,262 ms** |
| 150,000 | 110,900 | 38,900 | 2.3 s | infinite |
| 200,000 | 146,200 | 51,900 | 1.9 s | infinite |
| 260,000 | 135,700 | 121,600 | 20 s | infinite |
| 320,000 | 119,200 | 200,500 | infinite | infinite |
| 400,000 | 106,900 | 280,700 | infinite | infinite |

The run **failed** its check, so these figures do not count as a result. Of 15.1 million commits, none was wrong, lost or
delivered late, and every outcome was resolved. But 52 calls returned after more than 10 s, the longest after 11.2 s.
The five that the report lists came from one load process, between 71 and 82 s, whose 60 producers shared an event loop
that `bench` supplies. Its machine lost up to 0.7 cores to the hypervisor then. Why the loop was late was not measured.
[The overload journal](../decisions/overload.md#late-calls-on-a-supplied-loop) has the likely cause and its fix.

Unlike the first run, this one did not collapse. There was no election and no broker was declared down. The producers
refused the excess, and every call had returned 4 s after the load ended. But throughput fell by a quarter from its peak.

| Per machine, median / busiest | At 100,000/s | At 200,000/s offered |
|---|---|---|
| Controller: packets received | 30,200 / 31,500 | 28,700 / 30,200 |
| Controller: cores of the tunnel; of the node; of its busiest thread | 0.71 / 0.86; 2.0 / 2.4; 0.51 / 0.65 | 0.75 / 0.83; 2.3 / 2.7; 0.54 / 0.73 |
| 2-core broker: packets received; busy cores | 6,100 / 7,900; 1.2 / 1.4 | 7,500 / 10,300; 1.2 / 1.4 |
| Leader of the busiest partition: packets received; busy cores | 24,300; 2.3 | 34,100; 2.3 |
| Load machine: packets sent; cores of the tunnel | 18,600 / 21,700; 0.55 / 0.67 | 28,700 / 32,000; 0.69 / 0.79 |

**The controllers' network is still the most likely limit.** A machine's tunnel was never seen to use more than one
core. At the step to 150,000/s it reached 1.0 on the controller that also led the metadata log, which then retransmitted
up to 5,700 segments a second; that is when the late calls began. The relay does keep the packet rate flat, but at
about 30,000 a second already at 50,000 commits/s. That floor presumably comes from 6,000 producers' quorum polls and
from the paced traffic of 200 brokers, and was not broken down. No event loop averaged over 76%, so at the later steps
the producers' admission limit may have held the rate below the cluster's capacity.

**Wrong guess:** that a rehearsal at 6% of the size would predict the rate. 12 brokers, 360 producers and 3 controllers
of 2 cores, with every commit relayed, passed their check at up to 22,000/s, and had a p99 of 70 to 90 ms at 6,000/s.
That scales to 367,000/s and 100,000/s. It had a sixteenth of the controllers' connections.

## Questions for release 0.4.0

One machine cannot answer these, because its nodes share their processors and have no network.

1. Does `failures` meet its target on 60 brokers, now that a loaded shard does not return to a restarted controller? It runs alternately with release 0.3.0.
2. Does the sale pass its history check, now that direct connections cannot displace consumers, and what limits its rate?

The cluster had 5 controllers of 8 cores, 60 brokers of 4 cores in three racks, and 16 machines for the load, or 32 for the sale. It ran JDK 25 with default settings, and the consumers had `receive.buffer.bytes=-1`.
Both versions' load had the compiler options of 0.4.0. Every history check passed, unless a row says otherwise. Times are in milliseconds.

### `failures`

| Run | Version | Measured | p50 | p99 | p99.9 | Refusals | Server CPU |
|---|---|---|---|---|---|---|---|
| 1 | f7e5e3c2 | 100 s | 422 | **712** | **912** | 0 | 701 µs |
| 2 | 0.3.0 | 100 s | 493 | 1,495 | 2,447 | 115,999 | 907 µs |
| 3 | f7e5e3c2 | 100 s | 461 | 1,269 | 1,991 | 0 | 723 µs |
| 4 | 0.3.0 | 100 s | 500 | 2,263 | 3,211 | 96,404 | 936 µs |
| 5 | f7e5e3c2 | 300 s | 452 | 1,397 | 1,984 | 0 | 708 µs |
| 6 | 0.3.0 | 100 s | 466 | 1,336 | 1,724 | 15,378 | 907 µs |
| 7 | 6d9062b3, with the fix for split votes | 300 s | 476 | 1,284 | 2,234 | 794 | 704 µs |

No call ended as `UNKNOWN`. **The target was met in one of four runs**, and the new version was better in two of three pairs.
Run 3's tail is [a split vote](../decisions/shard-failover.md#a-split-vote-after-a-pause), and run 5 had another of 1.3 s. In run 5, one controller's host also took 4 to 5 of its 8 cores throughout, and shards that it got were taken from it as slow three times.
That machine was replaced before run 7. In that run a tenth of the brokers lost 1.9 cores or more to their hosts, and the p99 was above 1 s even between the first faults. So no run shows the gain of the fix for split votes.

### Other faults, one run each of 6d9062b3

| Workload | Before the faults, p50 / p99 | Result |
|---|---|---|
| `checkout`, 60 s | 140 / 521 | 846 µs of server CPU |
| `leader-failure` | 128 / 354 | The longest checkout took 614 after a shard leader's kill and 938 after its pause; 844 and 1,499 for a partition leader. Before the faults it took 762 |
| `rack-failure` | 151 / 438 | The longest took 2,392 for a rack, and 3,179 with two controllers; at most 1,458 during the returns; no refusals |
| `handover` | 89 / 243 | The last pending call returned 1,859 after the stall, and the last leader was elected 842 after it; 14,132 refusals |
| `sites`, with preferred racks | 160 / 1,368 | The longest took 778 during the region's loss, and 3,146 during its return, without refusals. But when the 20 ms delays began, the throughput fell for 10 s, with 1.3 million refusals |

### The sale, one run each of 6d9062b3

| Peak rate | Racks | Commits/s | p50; p99 before the faults | Failed checkouts | History check |
|---|---|---|---|---|---|
| 120,000/s | by ranges of node ids | 92,764 of 114,399 | 2,212; unbounded | 2.0 million | **failed**: 3,019 stalled readers |
| 60,000/s, with `request.timeout.ms=3000` | the same | 56,474 of 57,209 | 346; 11,797 | 18,321 | **failed**: 664 stalled readers |
| 40,000/s | alternating | 37,733 of 38,141 | 128; 582 | 0 | passed |

No run lost a record or gave a wrong outcome. Each had about 29,000 `UNKNOWN` answers, which is expected of the third of the producers that is cut off. In the last run, the longest checkout took 2.1 s after a broker's kill, 9.2 s after the zone's loss and 8.5 s after its return.

- **The network limits the rate.** At 120,000/s, 4 to 12 threads of the machines' tunnel were waiting for a core on each sampled broker and most sampled load machines, while the brokers' event loops ran for under one core. Machines that lagged were demoted, which moved leaders under load.
  Even at 1,200/s the commit p99 was 200 to 400 ms, probably from the probes of 10,000 idle producers.
- **The stalled readers are a property of the layout.** `bench` gives each consumer the partitions of adjacent brokers, so with racks by ranges, a third of the consumers had every leader in the silent zone.
  A short request timeout did not release them, probably because the Java client prefers a broker to which it is connecting for its metadata request. With alternating racks, and a lower rate, no reader stalled.
- **Wrong guess:** that direct connections had stalled those readers, as they did [on one machine](../bugs/resources/leader-connections-displace-consumers.md).

200 brokers were not started, because this cluster did not hold their load per broker or per controller.

## Questions after release 0.4.0

One machine cannot answer these, because its nodes share their processors and have no network.

1. Does `failures-onset`, which includes the storm's onset, have a p99 of at most 700 ms and a p99.9 of at most 1,100 ms on 60 brokers, without a refusal? It runs alternately with release 0.4.0.
2. What is the highest rate at which `sale` passes its history check through the zone's loss? Release 0.4.0 passed at 40,000/s and failed at 60,000/s; the goal is 120,000/s.

The cluster had 5 controllers of 8 cores, 60 brokers of 4 cores in three racks, and 16 machines for the load, or 32 for the sale. Those had 4 cores, and the load's leader 8. It ran JDK 25 with default settings,
and the consumers had `receive.buffer.bytes=-1`. Every run had new data directories and its version's own load, and no machine was replaced. The new build is cb9e4784, which differs from 5b9496a9 in formatting. Times are in milliseconds.

### `failures-onset`

| Run | Version | p50 | p99 | p99.9 | Longest | Refusals | Server CPU | Most cores that a host took from a controller |
|---|---|---|---|---|---|---|---|---|
| 1 | new | 393 | **1,693** | **4,057** | 5,722 | **2,306** | 659 µs | 4.25 |
| 2 | 0.4.0 | 398 | 671 | 907 | 1,553 | 0 | 680 µs | 2.20 |
| 3 | new | 411 | 687 | 889 | 1,453 | 0 | 681 µs | 0.41 |
| 4 | 0.4.0 | 402 | **703** | 917 | 1,652 | 0 | 700 µs | 0.51 |
| 5 | new | 401 | 636 | 786 | 1,193 | 0 | 680 µs | 0.31 |

Every history check passed, and no call ended as `UNKNOWN`. **The new build met the target in two of three runs, and release 0.4.0 in one of two**, missing it by 3 ms. The runs show no gain in latency, and about 3% less CPU in both pairs.
The storm's onset caused no refusal in either version. Run 1 has two tails:

- **A failover to a slow machine.** A paused controller's shard went to the controller whose host was taking 5 of its 8 cores. The p50 was above 1 s for 2 s, and the run's refusals fell into this fault and its recovery. The shard left that controller as slow after 6.4 s.
- **Deliveries that waited for a broker's whole pause,** although its partitions had new leaders after 0.2 s and no commit took over 2.3 s. This resembles [a known issue](../bugs/kafka-clients/consumer-waits-for-paused-broker.md), but the consumers' state was not recorded. The same pause had no such tail in the other four runs.

A stage's two figures are its means for the typical checkout and for the slowest 1%. [The limits](where-the-time-goes.md#method) are those under `failures`.

| | Limit | New, run 5 | New, run 1 | 0.4.0, run 2 |
|---|---|---|---|---|
| **p50; p90; p99; p99.9** | **240; p99 500** | **401; 500; 636; 786** | **393; 527; 1,693; 4,057** | **398; 496; 671; 907** |
| To the slowest partition, with its tick | 26 | 48 / 97 | 47 / 62 | 47 / 81 |
| Its replication | 53 | 80 / 114 | 74 / 112 | 77 / 127 |
| The vote's pacing, resends and hop | 28 | 38 / 54 | 39 / 87 | 38 / 65 |
| The shard's key lookup and replication | 53 | 77 / 83 | 83 / 172 | 80 / 73 |
| The push, or the answer | 28 | 38 / 76 | 41 / 102 | 39 / 66 |
| Waiting for earlier transactions | 0 | 35 / 156 | 28 / 937 | 34 / 243 |
| The fetch | 52 | 85 / 98 | 81 / 402 | 81 / 98 |
| Unexplained | | 0 / 20 | 0 / 391 | 0 / 14 |
| **Cores of a broker: median; 90%; last** | | | | |
| User time | | 0.28; 0.37; 0.49 | 0.29; 0.38; 0.45 | 0.30; 0.37; 0.41 |
| System time | | 0.61; 0.72; 0.80 | 0.61; 0.71; 0.82 | 0.61; 0.70; 0.78 |
| Idle, waiting for the disk | | 0.11; 0.15; 0.40 | 0.11; 0.13; 0.17 | 0.10; 0.14; 0.16 |
| Taken by the host | | 0.28; 1.66; 2.53 | 0.10; 0.61; 1.77 | 0.15; 0.89; 2.16 |
| Idle, waiting for messages | | 2.30; 2.84; 2.97 | 2.66; 2.89; 3.13 | 2.54; 2.90; 3.24 |
| Packets received per second | | 3,400; 3,600; 3,800 | 3,400; 3,600; 4,000 | 3,400; 3,600; 3,900 |
| **Cores of a controller: median; last** | | | | |
| User time | | 0.68; 0.86 | 0.46; 0.69 | 0.55; 0.77 |
| System time | | 0.87; 1.30 | 0.94; 1.12 | 1.01; 1.27 |
| Taken by the host | | 0.15; 0.31 | 0.74; 4.25 | 0.40; 2.20 |
| Packets received per second | | 5,600; 7,700 | 4,300; 8,200 | 5,600; 7,800 |

### The sale, one run each of the new build

| Peak rate | Racks | Commits/s | p50; p99 before the faults | p50; p99 of the run | Failed checkouts | Refusals | `UNKNOWN` | History check |
|---|---|---|---|---|---|---|---|---|
| 60,000/s | by ranges of node ids | 56,606 of 57,204 | 107; 631 | 126; 23,183 | 0 | 3.0 million | 40,657 | **failed**: 1,524 stalled readers |
| 80,000/s | alternating | 74,753 of 76,284 | 135; 1,892 | 153; 23,626 | 10,301 | 15.0 million | 52,295 | passed |
| 120,000/s | alternating | 106,627 of 114,366 | 179; 21,365 | 274; unbounded | 482,097 | 72.4 million | 78,793 | passed |

**With alternating racks the check passes at 120,000/s, but 2.8% of the checkouts fail, and every run misses the latency targets by far.** No run lost a record or gave a wrong outcome.

- **This does not show that the new build passes at a higher rate than 0.4.0.** That release's failures above had racks by ranges and its pass alternating racks, exactly as here. It did not run the sale on this cluster.
- **The stalled readers** that the report lists waited for 25 to 26 s, from the zone's loss until its return. The slowest 1% spent 18.4 of 24.8 s waiting for a fetch request, although the zone's brokers were demoted within 0.4 s.
  That fits the layout's explanation above, in which a consumer has every leader in the silent zone. The consumers' state was not recorded.
- **In the other two runs, the slowest 1% waited in the application** for 28 and 32 s, which includes the retries of refusals. At 120,000/s, 157,000 of the failed checkouts had arrived before the zone's loss, and during it the commits fell from about 95,000/s to 55,000/s.
- **The load may be part of that limit.** Its leader, whose busiest thread ran 90% of the time during the zone's loss, did the most work, and arrivals continued for over 10 s after the scheduled end of both runs. A controller's busiest thread reached 87%, and a broker's 60%.
- Nodes were demoted as slow 15, 17 and 15 times. The new comparison of CPU time per message caused 7, 4 and 6 of those. In runs 1, 3 and 5 above it also demoted a broker that had just restarted.
