# Packets and hops on separate machines

## Problem

With 60 brokers on separate machines the calm checkout took 61 ms at the median, against a target of 30, and cost 18% more server CPU than
at ee0c07c. A packet costs these machines about 55 µs, so the guess was that fewer packets would shorten every hop.

## Method

Runs differ by more than most changes gain. So a temporary switch changed the variant every 4 s on all machines at once, by the wall clock.
The timeline, each thread's scheduler statistics and each socket's segment counts were split by variant.

## Where the time and the packets go

60 brokers at 40,000/s. Two topics had the same partition count in this run, so a third of the writes shared a packet.

| Per second | Broker, 2 cores | Controller, 8 cores |
|---|---|---|
| Packets | 12,200: replication 5,700, producers' writes 2,700, shards 2,300, answers 1,000, fetches 400 | 39,500: brokers 27,500, replication 11,600 |
| CPU of the node, ms | event loop 260, WAL 63, compiler 15 to 40 | event loops 696, key store 357, WAL 125 |
| CPU of the tunnel and kernel workers; stolen | 860; 134 | 1,930; 550 |
| Time for which the event loops wait for a processor | 245 | 283 |

A broker of a smaller cluster, at the same load, sent 3,150 appends, 3,150 responses, 1,900 votes and 1,570 answers a second. All probes, heartbeats,
polls and reports together were 320, so **monitoring is not the cost**, and its parts were not switched off one by one.
The profiles of both versions are flat. The new one differs in three ways: the loop iterates more often under its limit of 1 ms, votes and deferrals add about a
tenth to its work, and the compiler stays busy for minutes.

## Variants

One run at that size. Each row after the second includes the second.

| Variant | p50 / p90, ms | Broker's packets | Its loop and WAL, ms/s | Its idle time, ms/s |
|---|---|---|---|---|
| Unchanged | 54.4 / 77 | 12,183 | 323 | 632 |
| One connection per pair of replicas, and delayed acknowledgements | 53.1 / 76 | 10,747 | 334 | 682 |
| At most one fsync per 2 ms, and appends wait to leave with the responses | 54.1 / 78 | 9,351 | 319 | 781 |
| Brokers pace for 2 ms, wake for an fsync, and appends wait likewise | 54.2 / 74 | 10,061 | 321 | 762 |
| The same with 4 ms | 59.3 / 79 | 9,115 | 278 | 868 |
| Votes and pushes at half the rate | 54.0 / 85 | 10,691 | 341 | 666 |
| Controllers pace for 2 ms, and wake for an fsync | 57.8 / 92 | 10,538 | 334 | 648 |

The shared connection saved 1,200 packets, and is kept (`SharedConnections`). Clearing `TCP_QUICKACK` around each read saved only 220, because a
producer's connection carries three writes a second, and its system calls cost more than that. With 6 brokers, replicating to the second follower only
every 8 ms cost 1.7 ms in that stage, since a commit no longer takes the faster of two. `O_DIRECT` and `O_DSYNC` did not shorten an idle fsync by more than the noise.

**The guess was wrong.** A quarter fewer packets left the median unchanged: whatever shares a packet waits about as long as the shorter queues save.
The median is the sum of eight hops of 3.5 to 6 ms. Four of them end or start at a controller, and take 23 ms together. With an eighth of the vote
and push rate they still took 19 ms, and pacing added 19. Six brokers with the same load each have a median of 27 to 35 ms.

## What would reach 30 ms

Only fewer hops. Followers could vote to the shard, and the shard's followers push to the partitions, which removes two hops, or about 10 ms.
Both move Raft's commit rule into the receivers and triple those messages, and the result would still miss the target. They were not built.

## A bug that sharing caused

With the link blocked in one direction, the peer's heartbeats on the shared connection passed for responses, so the detour took 9 s.
The simulator found it within minutes; see `NetworkPath.isUnsolicited`.

## The serial commit

Three alternating pairs on a noisy 8-core machine gave a commit p50 of 1.9, 9.4 and 8.0 ms for ee0c07c, and 2.4, 7.8 and 5.1 ms for 07f437c, which
shows no regression. On a second machine the native client took 7.1 and 4.2 ms, `VerdictKafkaProducer` 4.5 and 4.0, and HTTP with keys 8.7 and 7.7.
In the fastest run the two quorum rounds took 1.7 of the 2.4 ms. At a few hundred commits a second the nine JVMs still interpret and compile after a minute.
Pacing is not the cause: without any, the serial rate rose by 4 and 8% in two interleaved runs.
