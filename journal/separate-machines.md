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
([commit-relay.md](commit-relay.md)) removes the last two terms, but its threshold was then 16,000
commits/s per shard, so it never started. The threshold now counts producers too. The run was not repeated.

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
