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

One shard at 50,000 commits/s kept its leader's event loop 71% busy, so one loop cannot take 80,000. The run uses ten shards. They share
the controller's packets, so votes and outcomes each wait for up to 20 ms. The key store would have needed four of a controller's eight cores, which led to its
[new write buffer](key-store.md#write-buffers).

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
