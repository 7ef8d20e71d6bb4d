# 200 brokers

## Problem

The design check is 400,000 checkouts/s on 200 brokers, 20,000 partitions and 6,000 producers. [The first attempts](separate-machines.md)
reached 100,000/s. The test machines receive at most about 58,000 packets/s, and one of two cores is saturated at about 8,000 each way.

## Packets

Received per second at 400,000/s, by arithmetic. A message on a rarely used socket also costs a bare acknowledgement. Each
broker leads 6,000 writes/s, the busiest stock partition gets 28,000, and replication, votes and fetches add about 3,000 packets.

| Path of the writes | Broker | Leader of the busiest partition | One of 50 load machines |
|---|---|---|---|
| Directly to the leaders, on 1.2 million connections | 11,000 | 39,000 | 32,000 |
| Through a random gateway: 30 writes/s per pair of brokers | 16,000 | 44,000 | 12,000 |
| The same, paced by 10 ms | 15,000 | 27,000 | 12,000 |
| Through 40 of the brokers | those 40: over 25,000 | 7,000 | 12,000 |
| **Through a gateway and a relay, on a 15 × 14 grid** | 9,000 | 9,000 | 12,000 |

Pacing alone merges almost nothing, and fewer gateways concentrate the producers' packets, which no choice of gateway can merge.
The grid costs a hop, a second copy of the payload, and two waits of 4.5 ms on average. It is on at any load from 129 brokers,
where direct writes end, because switching by load would reorder writes.

A controller exchanges 20,000 packets/s with the brokers for votes and outcomes, whatever the number of producers. Each broker still
checks each producer once, and again every five minutes.

## Processors

One shard at 50,000 commits/s kept its leader's event loop 71% busy, so one loop cannot take 80,000. So the first run used ten shards. They share
the controller's packets, so votes and outcomes each wait for up to 20 ms. The key store would have needed four of a controller's eight cores, which led to its
[new write buffer](../decisions/key-store.md#write-buffers).

## Rehearsals

**Full counts on ten machines**, with 29 brokers on each and 500 producers per event loop. The brokers' probes alone nearly saturated
those machines, so neither run carried its 3,000/s. They showed what grows with size.

| Finding | Change |
|---|---|
| 200 brokers registered in 25 s, and 20,000 partitions were created in 3 s. | |
| The producers never opened. Hundreds decoded the metadata on one loop, their competing connection attempts timed out, and each received about 3 MB. | The load generator opens 16 per loop at a time. All 6,000 then opened. A producer keeps about 1.8 MB of metadata. |
| With dozens of brokers impaired, each producer received 57 KB/s, and spent a third of its time applying metadata. Every change repeats all impairments with their texts. | Gateways omit the texts. This was not measured again. |

**36 two-core brokers** with the full load per broker, two shards and 1,080 producers, at d982703. One run each, and the second had warmer
JVMs. At 36,000/s:

| | Direct writes | Gateways and relays |
|---|---|---|
| p50 and p99 of a typical second | 500 and 1,600 ms | 87 and 170 ms |
| Broker: packets received, busy cores without the compiler | 6,900, 1.14 | 6,500, 1.26 |
| Load machine: the same | 22,700, 2.1 | 6,600, 1.5 |

Both then collapsed, with passing checks. In the second, attaching a profiler paused a shard leader for a second at 54,000/s, and **that shard committed
almost nothing for 20 s**. Every broker deferred its transactions by the thousand and kept reading evidence for all of them. That took 25 to 45%
of every replica's loop, inquiries took 31% of the leader's, and scanning for blockers 30% of the brokers'. Deferrals are now bounded per cluster.

## 255 machines: missed

5 controllers of 8 cores, 194 brokers of 2 cores, 6 of 4 cores for the six busiest partitions, and 50 load machines, at 50440ed. There were 20,001
partitions, 6,000 producers and 100 consumers, with `retry.timeout=2s` and deferral off. **No run used only defaults, and neither passed.**

**First run: ten shards, and eleven event loops per controller. It collapsed from 5,000/s on**, and committed nothing in the sampled seconds from 30 s on. In its first
seconds a controller already received 39,000 to 49,000 packets/s, and its tunnel then used a whole core. Links were declared failed by the hundred, and elections followed.
It was stopped without a check.

**Wrong guess:** that the packet budget bounds a controller's packets. It counts only votes and outcomes. It omits acknowledgements, the pings of every pair of event loops,
and the 1.2 million producer checks, of which nearly every early write needs one. Those shares were not measured separately.

**Second run: five shards, default loops, `timing.process.pause.ms=400`, and an uncommitted patch** that sends each loop's producer checks together every 50 ms.

| Offered per second | Committed | p50 | p99 | Controller: packets received, median and busiest | Broker: packets, busy cores |
|---|---|---|---|---|---|
| 2,000 to 14,000 | all | 105 to 180 ms | 240 to 500 ms | 24,300 and 24,600 | 1,800, 0.96 |
| 30,000 to 65,000 | all | 210 to 370 ms | 360 to 630 ms | 32,400 and 33,500 | 4,100, 1.25 |
| 101,000 | 60,000 to 109,000 | 1.3 to 21 s | up to infinite | 28,600 and 35,300 | 5,700, 1.26 |
| 152,000 | 14,000 to 70,000 | infinite | infinite | 32,600 and 44,000 | 6,100, 1.26 |
| 202,000 | 154,000 | 30 s | infinite | 23,100 and 32,400 | 5,900, 1.29 |

The check **failed**, with 524,853 late resolutions and 12,329 stalled readers. None of the 6.5 million commits was wrong or lost.

**The relays did their part.** Brokers stayed below 7,500 packets/s and 1.6 busy cores, those of the busiest partitions below 12,200, and none was demoted.

**The controllers are still the limit.** At about 69,000/s the one that also led the metadata log measured a round trip of 251 ms to its peers, although no
event loop had averaged more than 52% until then. That points to its tunnel. It was demoted as slow, so another controller led two shards and became slow in turn. 30 elections followed
in a minute. Release 0.1 has no such handovers, and held 100,000/s without an election. In the last step, waiting for earlier transactions was 27 s of the median. Why
those stayed undecided beyond their timeout was not found.

What to do next, in this order:

1. Hand no shard to a controller that is as loaded as its leader.
2. Pace everything that a broker sends to a controller, producer checks included, within one lower budget.
3. Send votes and outcomes through the grid too, so that a controller has 14 busy connections and not 200. Only then can it lead two shards.
