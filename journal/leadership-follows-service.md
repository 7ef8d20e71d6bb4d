# Partition leadership follows service

Liveness meant "sends heartbeats". A broker that sent 200 ms late kept its leaderships, a pause cost
1 s, and a leader that was cut off from all nodes kept its consumers for minutes.

## Design

Each event loop probes the loops that share a group with it, every 50 ms and with one heartbeat in
flight (`PeerMonitor`). Brokers send what they measure to all controllers, which compare the brokers
(`ServiceEvidence`) and decide (`ImpairmentDetector`). A round trip is symmetric, so a finding needs two
witnesses.

| Option | Why not; none of these was built |
|---|---|
| Faster heartbeats to the controllers | 6,000 packets/s more on the nodes whose packet rate is the limit, and blind to all loops but one |
| A follower takes over without the metadata log | saves one quorum round, about 12 ms in the timeline below, and needs a second source of epochs |
| Judging by commit latency | a hot partition and a 300 ms fsync stall would both look like a slow broker |
| Demoting both ends of a failed link | triples the third replica's load; `LinkRouter` bypasses the link instead |

## Timeline of a failover

Temporary log lines, 3 controllers and 15 brokers at 10,000/s, on a machine with a load average of 40
on 32 cores, where a hop took about 3 ms. Producers had no gateway yet. Times are ms after the fault,
or after the decision of a planned move; each column is one event.

| | Pause | Pause | Kill | Return of 8 | First return to a restarted broker |
|---|---|---|---|---|---|
| Decided | 180 | 163 | 105 | 0 | 0 |
| Appointee informed | 200 | 182 | 173 | 8 | 18 |
| Majority fenced | 211 | 196 | 198 | 25 | 58 |
| Serving | 243 | 226 | 246 | 30 | 72 |
| Stock consumers fetch | 262 | 251 | 383 | 55 | 139 |
| Longest checkout | 285 | 301 | 440 | | 158 |

The kill fell into seconds in which other work had already raised the p50 to 80 ms; in another run the
longest checkouts were 183 ms for a kill and 401 ms for a pause. A restarted broker loads about 220
classes, mostly lambdas and method handles, at its first write and fetch. So its first batch is now one
partition, instead of the 4 measured here. The gain of that was not measured.

In the simulator, which has no CPU cost, the longest commit over five seeds was:

| Fault | ms |
|---|---|
| Kill | 9–11 |
| Pause | 165–211 |
| Power loss of one broker per cell, the metadata leader and a second controller | 209–572 |
| The same with a 20 ms round trip on every link | 419–844 |

With the storm's delays and fsync stalls, six simulated kills were followed by appointments after 90 to
195 ms and six pauses after 285 to 370 ms. The takeover then took 115 to 185 ms, except for two of 435
and 790 ms; it needs an fsync on both remaining disks, twice.

## What failed

**Twice the median is not slow.** The first rule was "above twice the median broker, plus 25 ms", for at
most a third of the brokers. With 65 JVMs on 32 saturated cores, the round trips spread so widely that
20 brokers were demoted within 6 s. The reference is now the highest round trip on the other racks,
apart from one in twenty. That still finds a whole slow rack.

**A busy broker is not slow.** On separate machines with brokers 70% busy and a median of 5 ms, three a
minute reached 36 to 53 ms. Their leaderships then overloaded their two peers, which were demoted next.
Now a round trip below 10 times the median plus 25 ms, at most 100 ms, is ignored, and a broker that
leads for a peer keeps its leaderships up to 175 ms. A fixed floor of 100 ms would miss a broker that runs
10 ms in every 100: it measured 50 ms against a median of 1 ms, and raised the p50 of all checkouts from
18 to 209 ms.

**Round trips do not show packet loss.** With an injected loss of 5% nothing was demoted, and the p50 and
p99 stayed at 54 and 297 ms against 18 and 30. A busy connection repairs a loss at its next packet, and
only sparse ones wait 200 ms. Brokers now report the kernel's retransmission counters: demotion after
0.9 s, and then 31 and 45 ms, as without the fault in that run. The fault injector supplies those counters
itself, so this shows only the reaction. With a real loss of 5% on separate machines, a controller reported
12 per 1000 against 0 and was demoted, but **a broker was not**, and the p99 was 268 ms. Its counters were not
recorded, so the cause is unknown; nodes now log them. A broker that loses only
what it receives makes its peers retransmit, and is not detected.

**A stalled disk is not a lost quorum.** Refusing fetches whenever `hasQuorum` was false also refused
them on a sole replica whose fsync stalled. Reads now need only contact with a majority.

**Closing a connection does not redirect a client.** By its source, the Java client prefers any connected
broker for metadata, and reconnects to a leader to fetch. So an isolated broker first answers that it knows
no leader, and then closes.

**The broker with the fewest leaderships is the coldest.** In a rolling restart, all 50 leaderships of the
second broker went to the first, 3 s after its start, and its consumers fetched again after 2.1 s. A restarted
broker now gets one, the third replica the rest, and the return starts at once. Only the simulator has
checked this: in the repeated run the machine was so loaded that every handover took seconds. That run and
its 30 s of storm demoted no healthy broker.

## Remaining costs

A broker's leaderships go to the two others of its cell, which each lead 50% more. On separate machines
that were already 70% busy, a pause was detected in 270 ms, but the longest checkout took 1.6 s and the p50
stayed near twice the calm one until the broker resumed. The successors' CPU is the likely cause; it was
not profiled. A later version took 0.86 s for a pause, and 2.2 s for a rack's power loss, whose 20 demotions lay within
130 ms of each other. Brokers that are still compiling under full load reach 100 to 250 ms, and a few are demoted.
Larger cells would spread that load, at the price of more packets without faults.

## The threshold for packet loss

With a real loss of 5% on one of 60 brokers, its host retransmitted only 7 and 8 of 1000 segments, and the other hosts up
to 2. The first rule, twice the peers' rate plus 8, therefore missed it twice (p99 268 and 737 ms). The rule is now more
than 5, and more than three times the peers' rate. It rests on that one run.
