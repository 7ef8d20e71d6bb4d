# Leading the elected groups from controllers that serve well

## Problem

A controller kept its leaderships while it sent heartbeats. With stalled key store reads, resolutions
took 33 s. Sending 200 ms late, it raised the median of all checkouts from 68 to 453 ms. A pause was
detected after 800 ms.

## Decisions

| Choice | Alternative | Reason |
|---|---|---|
| Each group's replicas exchange reports, and the leader demotes itself | the metadata leader judges, as for brokers | shards must not depend on the metadata log, and its leader may be the slow node |
| A node's score is its round trip to a majority | the leader's round trips alone | those cannot tell a slow leader from a slow network. A slow minority lengthens only its own scores |
| A link's round trip is the longer of its two ends' values | the node's own | a throttled node measures only while it runs |
| A timeout of 200 ms, up to 800 ms while two controllers pause | a fixed 800 ms | a wrong suspicion costs one election of about 10 ms, but on a saturated machine the successor pauses too |
| A cooldown after a demotion for slowness, extended while the successor is slow | none | load that makes every leader slow moves its shard once a minute at most |
| Ranks skip the failed leader and impaired nodes | fixed ranks | saves 30 ms, since the failed leader usually has rank 0 |

## Results

Longest commit of a steady load in the simulator, with five controllers (`ControllerLeadershipTest`):
below 60 ms after a kill, 260 ms after a pause, and 300 ms after two power losses. Commit latency
over 300 simulated seconds of storm, at 50 commits/s, one seed:

| Further fault | p50 | p99 | Maximum | Elections |
|---|---|---|---|---|
| None | 252 ms | 350 ms | 544 ms | 0 |
| All four groups deposed every 3 s | 259 ms | 587 ms | 867 ms | 400 |
| A shard's leader killed every 20 s | 255 ms | 448 ms | 793 ms | 32 |
| A shard's leader paused every 20 s | 255 ms | 461 ms | 821 ms | 28 |

On real processes (5 controllers, 9 brokers, 20,000 checkouts/s, a busy machine, one run), from the
injection until the successor was elected:

| Fault | Time | Detected as |
|---|---|---|
| Kill | 147 ms, of which the vote took 6 ms | a closed connection |
| Pause | 246 ms | silence |
| Sends 200 ms late | 204 ms | silence, at the onset |
| Runs 10% of the time | 1.3 s | silence |
| Stalled reads | 1.2 s | a stalled store |
| Loses 5% of its packets (another run) | 1.7 s | retransmissions |

## Wrong guesses

- **That round trips show packet loss.** A busy connection repairs a loss within 2 ms, so the lossy
  leader stayed. The reports now carry the host's share of retransmissions.
- **That a node can time its own slowness in active time.** That clock stops while the node is
  throttled, so it was not demoted within 2 s.
- **That an adaptive timeout is enough on a saturated machine.** At a load average of 90 on 32 cores
  there were 7 needless elections in 130 s. Four replaced a leader that was less than 1 s old: it had a
  backlog, and after a restart about 100 classes to load. A successor now has the longest timeout for
  1.5 s, and is not demoted for slowness for 3 s. A second failure within that time costs 800 ms.

## On separate machines

With 5 controllers and 60 brokers at 40,000 checkouts/s, a successor was elected 150 to 180 ms after
a kill and 260 ms after a pause, yet single checkouts took 1.0 to 1.3 s. A controller with two shards
had four times its peers' round trip, and was demoted in turn. Three changes followed:

- Brokers and all replicas of a shard connect in advance. In the simulator, with 1 to 10 ms of delay,
  the longest commit fell by 10 ms on average. The hope is to avoid a lost handshake packet, which costs 1 s.
- The shards of one controller share its packet rate.
- Ranks alternate between both sides of the preferred node, so two failures never put three of five
  shards on one node by choice.

In the next run there, which had other changes too, the longest checkout took 643 ms after a kill and
872 ms after a pause. A kill is noticed about 200 ms after its injection, which includes the exit of the process.

## Announcing a leader early

A shard's leader is announced when it is elected, and holds requests until its first entry commits. The
announcement and the resent requests then overlap that commit. With all groups deposed every 3 s of a
simulated storm, the p99 fell from 611 to 532 ms, and the p99.9 from 794 to 690 ms.

## Not built

A restarted controller loads about 100 classes when it first leads. A rehearsal without I/O would reach
about half of them. In one run at 20,000 checkouts/s, the return of two shards, one of them to a restarted
node, gave a worst second with a p99 of 230 ms, against a calm 68 ms.

## Shorter elections

Mean time in ms until the successor serves, over 30 simulated faults in the storm, or 12 for the last row. Each row adds one change.

| Change | Fault | Before | After |
|---|---|---|---|
| A new leader resends its uncommitted entries; followers that lacked the end of its log used to reject its first one | kill | 341 | 245 |
| The pre-vote overlaps the last quarter of the timeout | pause | 388 | 355 |
| The first successor of a leader that resigned skips the pre-vote | deposed | 196 | 156 |
| Impaired nodes wait only for healthy ones, and nobody hands over to a node whose own stall has begun | all disks stall for 3 s, 24 ms round trip | 377 | 127 |

On separate machines, the last case used to put four of six groups on one node, and took up to 440 ms to elect. It now takes 50 to 130 ms by the
nodes' logs. `bench` reported 525 ms in that run, because it polls leaders that are busy with the backlog. The last answer came after 739 ms instead of 979 and 1,060.

A controller that restarted within 30 s campaigns last. As a successor, one took 240 ms from its election to its first commit, against 30 to 100 ms for the others.

[A later redesign](shard-failover.md) replaced the overlapping pre-vote, and announces a candidate before it is elected.

## Election cascades

On a saturated machine two handovers caused 52 elections. Each successor took the whole backlog, fell silent for longer than 800 ms, and was replaced,
which replayed the backlog. Its timeout and grace period now double whenever the predecessor was silent too, up to 3.2 s.

The cooldown after a slow leader had the opposite fault: in seeds 9176224 and 10131659 the successor became slow by itself, and kept its groups for a minute.
The first successor may now be demoted too, if its round trip exceeds 175 ms.

**[Fixed later](../bugs/cluster/slow-successor.md#a-relapsing-controller):** a controller gets its shard back after 30 healthy seconds, however often it has relapsed. One machine whose round trip rose to 510 ms whenever
it led caused three elections in a minute of `storm`, and a p99 of 1,058 ms. Brokers double that delay with each relapse, and controllers should too.
