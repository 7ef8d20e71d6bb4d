# Appointed partition leaders

## Problem

The metadata log owns partition leadership, but acknowledgement by a majority means that the
controller does not know which replica holds every committed entry.

## Options

| Option | Why not |
|---|---|
| Each partition elects | Needs a failure detector per group, and the metadata log would only mirror the leader |
| The controller collects log ends, then picks | They are stale unless the replicas were fenced first, which adds a metadata commit and a round trip |
| In-sync replicas, as in Kafka | Every 300 ms stall of any replica stalls the partition |
| The appointee fences and adopts (chosen) | |

## Why it is safe

The appointee leads under exactly the condition that wins a Raft election: a majority of the latest
membership in its log has synced the term, and none of that majority has a more up-to-date log. The
only addition is that it may first change its log, and only towards a log that is more up to date at
that moment. That is what a delayed append from an earlier leader would do, except that nothing is
acknowledged. The condition is evaluated after each adoption, so a membership that arrives with the
adopted entries needs no separate step.

It costs one round trip with a sync, one more round trip if the appointee lags, and the commit of
its first entry. In simulation, 700 groups that fail over together need fewer than five syncs on
the new leader.

The appointee stores a vote for itself and waits for that sync. The incarnation id in the metadata
already stops a restarted leader from reusing its term, but this way Raft's safety does not depend
on the caller. The sync runs in parallel with those of the fenced replicas.

The appointee also fences target nodes that its own membership does not list. Without that, a
replica that missed several membership changes could never learn them once the old voters are gone.

## Identity needs a generation

The design identified a voter by (node id, directory id), and let a recreated replica abstain until
it has caught up. Counter-example: the voters change from ABC to ABD while B is cut off, and C's
replica is deleted. C is later assigned again, on the same disk. If C catches up from a stale
leader that still has the membership ABC, it considers itself a caught-up voter; B and C are then a
majority of ABC, and neither has the entries that A and D committed.

So a replica that is not a founder draws a random generation, which is part of its identity in the
membership. A deleted replica, a wiped disk and a rolled-back disk are then the same case, and no
rule about abstaining is needed: anyone may answer, and an answer counts only for the exact identity
in the asker's membership. With the generation removed, the randomized test lost a committed entry
within 20 seeds.

A founder is recognized by `initialVoters`, so the controller must empty that list before it
removes any replica. A founder that first creates its replica after that is a new member.

## Replacing a wiped member

The new identity catches up as a learner; then the old one is removed and the new one added. Adding
first would need the same nodes to be reachable, and would put two voters on one node. Between the
two steps the membership records the node as rejoining, so that a new leader finishes the work. On
real processes, a wiped broker's 2,000 replicas were voters again 3 s after its start command, on a
nearly empty topic.

## What the random runs found

Seeds 200216 and 300908 ended without a leader. A founder had no replica when `initialVoters` was
emptied, so it came back as a new member, and the test then wiped a second voter. The test's guard
against destroying a majority compared directory ids only; it now compares generations too, which
also makes its convergence check stricter. Seed 300972 was a test error: it expected a leader at
an arbitrary moment, and met a rebalancing handover.

The first two pointed at a real weakness: a reassignment removed a reachable voter while a target
was unreachable, and so might have had no copy at all. A reachable voter is now removed only when
every target has caught up. The cost is that a reassignment waits for a target that is down.

## Fencing before the appointment commits

A failover had nine sequential hops from the witnesses' reports to a replicated write: three to commit and publish the appointment, two to fence, two for the term's first entry, and two for the resent write.
The metadata leader now sends its proposal to the appointee, which fences during those first three. It appends nothing before the commit, because a fence carries no vote: after a lost proposal another node may get the same term.

A lost proposal also leaves a fenced partition without a leader for 2 s. So the appointee obeys only if it does not hear the current leader either, and planned moves are unchanged.

Appending the resent writes behind the term's first entry would save the same two hops. It was not built, because the write path would have to work on a log that is not applied yet.
Both together save little more, since the resent writes arrive after five hops. Merging the fence with the first entry is unsafe: two followers with different logs would each append an entry of the new term.

Two changes shorten a Java consumer's path by two hops each. OffsetForLeaderEpoch confirms the leadership only for the current epoch, since an earlier one's end is final.
And the consumer is prompted at once, while only its metadata request waits for the probe of the failed broker's rack.

`StormModel` with 15 brokers, 600 checkouts/s and jitter; means over 10 faults, in ms after the fault.

| | Pause, before | After | Kill, before | After |
|---|---|---|---|---|
| The successors serve | 483 | 428 | 313 | 252 |
| Longest checkout | 895 | 846 | 746 | 681 |

At 1,800/s and over six pauses, the longest checkout was 1,015 ms before, 949 with the early fence, and 881 without the confirmation too. The earlier prompt was not measured by itself.
