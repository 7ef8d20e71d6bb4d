# Placement, failover and metadata distribution

Simulated times come from `FailoverTest` and `ClusterClientTest`. "Without" figures were taken by
removing that one mechanism and running those tests.

## Placement

Replication costs CPU per pair of brokers, because all groups of a pair share frames and heartbeats.

| Option | Peers, 60 brokers | Result |
|---|---|---|
| Random followers | about 59 | a failure spreads evenly, but almost no frame is shared |
| One ring, followers at +1 and +2 | 4 | exact balance for any broker count |
| Cells of three across racks; the last cell takes the remainder as a ring | 2 (up to 4 in the last cell) | chosen |

Only the last was built; the other counts are arithmetic. The price of cells is that a failed
broker's leaderships go to its two peers, which each lead 50% more. The ring has the same price.

**Wrong guess:** that equal leader counts give equal load. With 61 brokers on three racks, the last
cell has two brokers on one rack and one on each other. Giving that cell four brokers' share of
partitions put a third more replicas on those two than on any other cell's brokers. Replica sets are now
chosen by their busiest member first, which keeps the maximum within 5% of the lowest possible. With
equal racks that costs a little: at 200 brokers, leader counts differ by 2 instead of 1, and replica
counts by 1.7% instead of under 1%.

A drain or rebalance moves single replicas under a limit of 8 peers. Recomputing the cells would
keep 2 peers, but removing one broker from the middle shifts every later cell.

| Change (30 partitions per original broker) | Moves | Lower bound | Max/min replicas | Max peers |
|---|---|---|---|---|
| 3 + 1 brokers | 83 | 67 | 1.08 | 3 |
| 60 + 1 | 143 | 88 | 1.10 | 7 |
| 60 + 3 | 411 | 257 | 1.10 | 8 |
| 30 + 30 | 1,382 | 1,350 | 1.28 (stopped by the peer limit) | 8 |
| drain 1 of 60 (2,000 partitions) | its replicas | | 1.17 | 7 |

Balance counts partitions, not bytes or traffic.

## Failure detection

Brokers send a heartbeat to every controller each 200 ms.

| Mechanism | With | Without |
|---|---|---|
| When the heartbeat connection closes, connect to the broker; a refusal or another incarnation means down | serving again in under 0.2 s; on real processes the new leaders were chosen 48 ms after `kill -9` | 1.0 s |
| The timeout is twice the longest recent heartbeat interval of any broker, from 1 s to 3 s | growing pauses of 0.7, 1.1 and 1.7 s move nothing; an isolated pause was detected in 1.0 s on real processes | they cause a failover |
| When most brokers are silent together, the controller suspects itself for 5 s | a metadata leader that is cut off briefly changes nothing | leaders of healthy brokers are replaced |
| If the best-ranked replacement has no quorum either, all replicas take turns | finds the only replica that reaches a majority | still no leader after 30 s |

A closed connection alone is not treated as a failure: a reset would then move leaders. A late
heartbeat from one broker extends the timeout of all for 10 to 20 s, on the reasoning that CPU
saturation is shared; that can delay the failover from a real pause to 3 s.

A metadata leader that hears fewer brokers than another controller for 5 s hands over to it. Merging
the controllers' views was rejected: a broker that only a follower hears cannot deliver its
partition reports to the leader.

A partition with no live candidate keeps its appointee. Appointing nobody would stop a leader that is
merely unheard.

## Reassignment

The partition's leader changes the membership and reports its voters; the controller then removes the
other replicas. Counter-example to the obvious version: the target changes from ABC to ABD and back to
ABC. A delayed report of voters ABC, made before the first change, completes the second, and D is
deleted while it is a voter and C is not. So a new target set starts a new leader epoch, and only
reports of the current epoch count. Randomized retargeting under faults does not hit this window
(six seeds pass without the rule), so `PlacementTest` checks the rule directly.

## On real processes

One 60 s run on a busy machine: 3 controllers, 6 brokers, 108 partitions, 1,000 txn/s, with a broker
killed and restarted, another paused for 4 s, a partial drain and a rebalance. The history check passed,
with no failed or unknown checkout. New leaders were chosen 57 ms after the kill and 0.97 s after the
pause; the longest commit took 1.02 s. The drain moved about 3 small partitions a second.

The longest checkout took 4.1 s: deliveries from the paused broker's partitions resumed only with the
broker. The likely cause is that the stock consumer waits on its fetch there, and nothing makes it
refresh its metadata. Faster failover cannot fix that.

## Metadata for 6,000 clients

Snapshots and deltas group partitions by their replica set and by their leader, so they share
arrays on the heap too. With 20,000 partitions on 200 brokers a snapshot is 197 KB, takes 12 to 24 ms
to encode (once per version) and 12 to 19 ms to apply, and the image holds 1.5 MB; measured on a busy
machine. Each client follows one random controller.

The leader has one metadata entry in flight. That needs no rollback of uncommitted state, and limits
admin operations to one per commit round; a failover of any size is one entry.

## Quorum evidence

The first version announced a group while its leader's `hasQuorum` held, and clients trusted that for
2 s. But `hasQuorum` itself lasts 1.5 s after the followers fall silent, and the two add up. The
leader now confirms its leadership every 150 ms and announces the age of the last confirmation, which
clients trust for 2.4 s. With both followers paused, refusals start within 2.5 s; ignoring the age, after
3.8 s.

**Bug:** that change stopped confirming after one failed confirmation, on the assumption that a failure
means lost leadership. A leader that is out of contact for under 400 ms fails confirmations and keeps
its term, and was then never announced again: clients refused work and new ones never found the shard.
The coordinator's randomized test found it in 2 of 10 seeds. The regression test is
`keepsAnnouncingLeaderThatBrieflyLostContact`.
