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

## Bounding the demotions

On 60 brokers the [busiest cell rotated its leaderships](../experiments/fault-isolation-results.md#a-hot-cell-rotates-its-leaderships) every 2 s. Each
fix had excused one more symptom of an overloaded successor, and the successor then showed another: slowness, silence, and on a shared disk
a backlog. In one run of 65 nodes on one machine, 36 brokers were demoted for their disks, with 1,701 moves.

| Option | Result |
|---|---|
| Tell load from a fault by the suspect's CPU time or loop delay | Not built. A silent broker reports nothing, and here much of the queueing is in the network tunnel |
| Never move a partition to a broker that would then be the busiest | Not built. Every ordinary failover does that |
| One demotion per replica set and minute | Landed first. 2 of about 7,000 seeds failed: on an idle cluster a second broker became slow 13 s later, and kept its leaderships |
| **One at a time; a minute's hold-down if the symptom appears within 6 s of the move, or after two demotions under load; a third of the cluster per minute** | Chosen. It holds whatever the symptom is |

A silence of 1 s and a disk stall of 6 s are failures, which no hold-down delays. So the price is that a second fault in one cell is
detected as slowly as in ee0c07c. The ranking also avoided a broker in its backoff, which put all 100 leaderships on the third; it no longer does.

When all disks stalled for 4 s, the brokers reported that in turn, and the first ones handed 237 leaderships to peers that were just as stalled. A
stall now disqualifies a successor from half its timeout on.

The rotation is reproduced only in the simulator. On 9 separate brokers with 7,400 writes/s on one partition, neither version rotated.

## Saturation is no evidence

Each event loop now measures how late its timers run. The longest delay in 2 s had a median of 4 ms on separate machines, and of 39 to 636 ms
with 23 cold nodes on 8 cores. A silence or round trip below six times the 97th percentile is ignored. These are single runs of that overload,
through a 20 s ramp to 8,000/s and a storm:

| Version | Demotions | Links judged failed | Elections, with the later returns |
|---|---|---|---|
| Before | 3 | 31 | 8 |
| Hold-down, and [counted pongs](link-routing.md#false-failures-and-a-silent-relay) | 5 | 0 | 8 |
| And the loop delay, three runs | 0, 0, 0 | 0, 0, 0 | 13, 14, 6 |
| And compiler threads at nice 8 | 1 | 0 | 0 |

The remaining elections followed pauses of the leader itself, of 0.4 to 2.5 s. Two of the three runs with the loop delay failed their history check,
with about 30 answers after 10.2 s at the cold start.

With 65 nodes on a machine that also ran builds, 11 brokers were still demoted within 7 s. A real fault rarely hits several racks at once, so two
demotions on other racks now delay the next by 6 s. Only the simulator has checked that rule.

## Relieving a hot partition's leader

In a calm run on 60 brokers, all 10 demotions hit the cells of the hottest keys, at round trips of 72 to 124 ms. The hottest broker has about 4,500
writes/s against 1,800, and its demotion only gives that load to a peer. Brokers now report each partition's rate, which is used three times:

- A failover places the heaviest partitions first, and they return last.
- A broker with 1.2 times the mean traffic is not slow until its round trip exceeds the median by 175 ms.
- `TrafficBalancer` makes the peers the preferred leaders of its other partitions.

Moving the leaderships directly would need a second rule to keep them from returning. Changing the preferred leader needs none, and survives an election.
On 9 brokers it moved 21 and 9 partitions during the ramp and none in two minutes of failures, and it evened them out again when the skew ended.
Its gain in latency was not measured, since no broker was saturated there. If the hot broker itself fails, its successor now has about 17% more writes than before.

## Where a failover's time goes on separate machines

5 controllers and 9 brokers of 2 cores at 6,000/s, with temporary log lines. Times are ms after the injection, which takes about 20 ms to act;
the machines' clocks differ by up to 50 ms. Each cell gives the range of two to five events, without those that met an fsync stall.

| | Kill | Pause | Pause in the storm |
|---|---|---|---|
| Decided | 130–175 | 200–240 | 300–345 |
| Appointee informed | 150–300 | 240–320 | 400–490 |
| Majority fenced | 195–355 | 315–350 | 490–570 |
| Serving | 230–525 | 380–475 | 565–660 |
| First write committed | 270–670 | 445–585 | 640–770 |

- A killed process keeps its sockets for over 100 ms, so a kill is hardly cheaper than a pause.
- In the storm every hop takes 40 ms, and there are ten. An fsync stall on either remaining disk adds up to 300 ms.
- Without the storm, a round trip took 60 to 130 ms instead of 7. **The cause was the JIT compiler.** A fault took 60 to 90 uncommon traps on each
  survivor, the compiler threads then used 70% of a core, and the event loop waited for a core half of the time. The launcher now disables those traps,
  and lowers the compiler's priority.

| Longest checkout, one run each | Broker killed | Hottest broker paused | Another paused | Shard leader paused | Later p50 |
|---|---|---|---|---|---|
| Before all changes | 1,024 | 889 | 508 | 627 | 44–65 |
| Default compiler options | 782, 463 | 1,114, 1,188 | 766, 627 | 639, 487 | 55–68 |
| Nice 8 | 573 | 991 | 831 | 508 | 61–70 |
| No traps | 510 | 762 | 522 | 473 | 35–76 |
| Both | 498, 569 | 750, 758 | 479, 553 | 422, 403 | 32–65 |

The goals of 300 and 500 ms are still missed for kills and for brokers' pauses.

Other faults on that cluster, one run each, with a calm p99 of 75 to 105 ms:

| Fault | Before | After |
|---|---|---|
| A rack is killed; with two controllers: longest | 782; 905 | 498; 737 |
| That rack's leaderships return: worst second's p99 | 174 | 167 |
| Rolling restart: worst second's p99 | 436 | 338 |
| A site with two controllers is cut off, 20 ms from the others: longest | | 863 |
| `elections`: p99 | | 611 |
| p50 / p99 with a throttled controller; stalled controller reads; a flapping broker | | 43 / 83; 38 / 73; 40 / 86 |
| `failures` at 11,000/s with a hot key: p99 of each run | 1,268, 2,390 | 1,445, 1,140, 1,286 |
| All brokers' disks stall for 4 s: leaderships moved | | 0 |

"Before" already had the hold-down, except in the last row. The last two runs there also bound the work of deferrals. In the three
runs after, 451 to 737 ms of the slowest checkouts were waits behind earlier transactions.

An appointee now fetches entries together with its fence, and a new leader resends its uncommitted entries instead of probing. Each saves a round trip
when the two logs differ. In the simulated storm the mean time from the fence to serving fell from 175 to 146 ms.

**Not built:**

- Serving before the term's first entry commits, when the fenced logs are equal. It is unsafe for reads: the old leader may hold an uncommitted
  deferral, which a third leader would adopt after this one had delivered the transaction at its first offsets.
- Fencing while the appointment is being committed. It would save about 65 ms in the storm, but a lost proposal leaves the partition without a leader for 2 s.
