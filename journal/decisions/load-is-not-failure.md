# Load is not failure

## Problem

Brokers and controllers were judged by separate code, and neither knew a node's load. Each bounded its mistakes with timers instead:
a minute's hold-down per cell, a third of the cluster per minute, 6 s after two other racks, and a controller's cooldown with three exceptions.

- They still allowed one or two wrong moves per group. On 200 simulated brokers, an overload caused 15 elections in 8 s.
- They delayed real failovers. A second zone loss within a minute waited for the heartbeat timeout: 835 to 885 ms instead of 180 ms, and 1,140 to 1,260 ms instead of 570 ms under jitter.
- A broker that became slow as its peer was demoted kept its leaderships for a minute.

## Decision

| Question | Rule | Code |
|---|---|---|
| Is a node worse than its peers? | One comparison of round trips, loss and stalls serves both roles. The brokers' rule was already a generalization of the controllers'. | `HealthTable` |
| Is it only busy? | Reports carry `LoopLoad`. A node is busy above 1.2 times the highest utilization at which any node stayed fast for 3 s in the last minute, or if it uses half a core and its own queue explains its round trip. A busy node neither loses nor gets a leadership for slowness. | `ProvenLoad` |
| Is its silence a fault? | It must exceed 1.5 times the pauses that a tenth of the nodes have had, and six times the node's last reported queue delay. | `HealthTable`, `LeaderTimeout` |

A node's own past counts as a peer. Comparing only current loads would never demote the broker of a hot key, or a controller with two shards.
Utilization is summed over the loops, because on separate machines the queue was in the host's network, which all loops share.

Two bounds remain, because a silent node or a stalled disk reports no load: the brokers of a cell are demoted one at a time, and the last of them is not demoted
if both others have had a brief fault within a minute. Without the second, disks that stalled in turn moved 17 leaderships instead of at most 10.

**Silence counts from the last packet.** It used to count from an unanswered heartbeat, plus the round trip. Heartbeats now repeat their send time, so several can be in flight,
and the tolerance is the usual gap between packets, which is short on a busy link.

## Results

Simulated, one seed each. The failovers have 5 controllers, 15 brokers, 1,200 checkouts/s and Kafka's real consumer.

| Case | Before | After |
|---|---|---|
| Paused broker in the storm, until its partitions serve; six faults | 555 to 595 ms, and 765 ms with an fsync stall | 480 to 505 ms, and 755 ms |
| `overload_200`: elections in seconds 5 to 12 | 15 | 3 |

The second row also includes the batched votes, so it does not isolate this change. With credits, and with a report in every round while a loop has a queue, there was no election.

On the stand-in under `failures`, one run each, a paused broker was demoted after 516, 660, 699 and 598 ms before, and 798, 454, 390 and 351 ms after. There were 28 and 16 elections after the founding.
Both runs were overloaded from their ramp on, which was too steep, so they say nothing about latency.

## Wrong guesses and costs

- **That `LoopLoad` can replace the percentile of timer delays.** It leaves out pauses by design, and frequent pauses of all nodes must still extend the timeouts.
- **That the old tests modelled load.** They delayed a leader's packets and used no CPU, which is exactly a fault. They now charge CPU too, and expect no move instead of one or two.
- A node whose CPU is slower looked busy, [until nodes reported their work](#a-slow-processor). A node that has a real fault just after its load has risen above all recent ones still keeps its leaderships.
- A node of release 0.3 reports no load, so during a rolling upgrade it never counts as busy.

## Later changes

- **The limits per minute are back for slowness and packet loss:** a third of a loaded cluster, and a wait of 6 s after two other racks. Their removal had only been needed for silence.
  `TrafficBalancingTest` has its two cases again, unchanged. Its case of a hot leader now charges CPU, since reported traffic no longer excuses a delay.
- **A controller is the second witness.** Two silent replicas leave one peer, so both stayed alive for the whole broker timeout. With one peer's report, half of that timeout now suffices, unless pauses or queues explain it.
  In `StormModel` with 15 brokers, the longest checkout on healthy partitions fell from 810 to 309 ms, and under jitter from 1,233 to 728 ms (one seed each). Two kills cost nothing before or after.
- **No leadership returns to a broker that already leads its share, and more than its peer.** On 81 machines, a batch of returns gave a slow broker 12 more partitions 2 s after a failover had given it 41.
- **A peer of release 0.3 gets one heartbeat at a time.** Its responses carry no send time. With overlapping heartbeats the estimate of that time fell behind by every round's lateness, so a rolling upgrade reported round trips of 21 s and demoted healthy controllers.
  The simulator's rounds are exact and hid this. `LinkProbeTest` runs late ones.

## A slow processor

A slow processor raises the utilization as a load does, so such a node was excused. Its round trip often showed nothing either: in the simulated case it was 27 ms, below the threshold of 35, while the checkouts took 60 ms instead of 4.

Reports now carry a `WorkRate`: the messages that the loops handle, and the clients' bytes. `ProvenLoad` keeps the highest fast values of both, beside the utilization. A node is `SLOW` when all of these hold:

| Condition | Reason |
|---|---|
| It is saturated, with three times the median queue delay | The queue is the harm. A cluster that is overloaded as a whole repeats and refuses requests, which changes their cost |
| It uses more CPU time than any node has under a proven load | A controller that only follows handles few messages for its CPU time |
| Per message **and** per byte, it needs 1.5 times the proven CPU time | A higher load lowers both, through larger batches. One sum would need weights for small and large records |
| That has lasted 0.5 s on a broker, or 3 s on a controller, net of the interruptions | An election repeats all pending commits, and a new leader starts slowly |

The limits on demotions apply as before, and no peer may be in its backoff or have had a brief fault within a minute. Without that, a load that followed the leaderships moved a partition three times in `PartitionLeadershipTest`, with some random draws.
A demoted broker gets the full backoff, and for a minute its CPU time proves no load. A node of release 0.4 reports no work, and is excused as before.

Real processes: 3 controllers, 3 brokers and the load on five cores, at 10,000 checkouts/s. A patched event loop spun for a multiple of each iteration's CPU time, first on one broker and 10 s later on one controller.
The cells are the p99 of single seconds in ms, against 20 to 60 before the fault. Every check passed.

| | Excused, as before | Judged by its work |
|---|---|---|
| A broker is 5 times slower: the first two seconds | 301 to 514, in three runs | 492 to 1,008, in three runs |
| Later seconds | 131 to 440, for good | 24 to 124 after its demotion, which took 0.7, 0.9 and 2.2 s |
| A controller is 15 times slower, one run each | 10,813, and 625,458 refusals | 198; replaced after 3.8 s |

The broker's failover adds to its backlog, so the onset is worse. Two of the three runs on each side used earlier builds. The controller of the left column still had the slow broker beside it.

### Wrong guesses

- **That a fivefold slowdown would show as a fivefold CPU time.** The queue enlarges the batches, so the loop went from 45% to only 75 to 90% of its shared core. With a factor of 2, the demotion took 7.8 s.
- **That an overload always lowers the cost per message.** In a collapse on shared cores, with one hot partition, a broker used 54% for 80,000 messages after 36% for 109,000, and was demoted. The comparison of the queues was added for that.
- **That the usual backoff would do.** The demotion ends the symptom within a second, which counted as a brief fault. The leaderships returned after 5 s, and the slow follower had meanwhile proven 67% of a core.

### What remains

- A host that withholds a processor, and accounts for it as stolen time, does not raise the CPU time. Such a node is judged by its round trip as before, and is still excused while it is saturated at half a core or more.
- Requests that cost more per message and per byte look like a slow processor, if only one node gets them. They then move once.
- A slow processor without a queue of about 6 ms is not demoted. A [restarted node](../bugs/cluster/restarted-node-is-demoted-as-slow.md) is excused for a minute.
- The same goes unnoticed on a cluster whose proven utilization is above 0.8 of a loop.

## Not built

The probes are still per pair of event loops, and `NodeLink`, the brokers' heartbeats and the gateways' polls are separate, so an idle cluster sends as many messages as before.
Only a loop with producers sends fewer, because the answers to its polls replace its pings to the controllers.
One probe per pair of nodes would save at most 80 of a loaded two-loop broker's 9,300 packets per second (*estimate*), and would not find a stalled loop.

## The complete rules for brokers in release 0.4

The operations manual gives only a summary of these limits on demotions.

- A busy broker is only reported as suspected, and gets no leadership from a slow peer. It is busy if its event loops use over 1.2 times the CPU at which any broker has stayed fast in the last minute, or if its own queue explains its round trip. That calls for more capacity, or less skewed record keys.
- Brokers that share a partition are demoted one at a time. The last of them is not demoted for a silence or a disk stall if both others have had a brief one within a minute.
- At most a third of the brokers are demoted at once. Under load, slowness and packet loss demote at most a third per minute, and wait for 6 s after two such demotions on other racks.
- The threshold for silence rises to 1.5 times the pauses that a tenth of the brokers have had in the last 10 s, and to six times the broker's last queue delay. On saturated machines, those for silence and round trips also rise to six times the event loops' scheduling delay, at most 1 s.

A broker that exits, stops, is silent for 1 s or has a disk stall of 6 s always loses its leaderships. They are divided among its peers by their traffic. If only one peer reports the silence, the broker is down after 0.5 s without a heartbeat.

A packet loss of 5% is near the threshold of `PACKET_LOSS`. Leaderships return in growing batches, 4 s apart.
