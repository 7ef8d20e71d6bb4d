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

Brokers send a heartbeat to every controller each 200 ms. A pause is now usually detected earlier, by
the [replicas' probes](leadership-follows-service.md); the figures here predate them.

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

## Where the time of a failover goes

The history of a benchmark was joined with the nodes' logs, and split into unanswered checkouts and
undelivered records per consumer. The cluster had 3 controllers and 6 brokers, on a machine that
other work shared. Each figure is from one fault, in ms after its injection, before the changes below.

| Fault | Rate | Detected | New leader chosen | Old checkouts answered | Longest checkout |
|---|---|---|---|---|---|
| Shard leader killed | 1,000/s | 173 | 186 | by 270 | 263 |
| | 20,000/s | 103–146 | 137–163 | 400–700 | 546 |
| Shard leader paused | 1,000/s | 880–915 | 885–919 | by 990 | 979 |
| | 20,000/s | 914 | 922 | 1,100–1,200 | 1,217 |
| Broker killed | 1,000/s | 123 | 142 | by 390 | 275 |
| | 20,000/s | 145 | 172 | 500–700 | 652 |
| Broker paused | 1,000/s | 960 | 963 | by 1,090 | 1,084 |
| | 20,000/s | 956 | 972 | 1,400–1,700 | 1,752 |

At 40,000/s the shared machine was saturated before any fault (p50 730 ms), so that run shows nothing.

- **A killed process keeps its sockets open until Linux has freed its memory.** Until then it looks
  paused. An idle-priority test process took 3 to 6 ms with 16 MiB, 24 to 47 ms with 2 GiB of huge
  pages, and 340 to 610 ms with 512 MiB of small pages. The heap has huge pages, and the rest of a
  node does not. On the saturated machine this step took 310 to 480 ms.
- **Elections and appointments take under 40 ms.** They were the wrong suspects.
- **The rest is the backlog.** A broker's failure blocks 42% of the checkouts here, and its two peers
  must write those on top of 50% more leaderships. Profiles of their loops in that half second show
  the ordinary write path, with no other hot spot. This time grows with the load, and only spare
  capacity shortens it.

The simulator has no CPU cost, so it shows the waits of the protocol alone. These are the mean and
the maximum over 20 seeds of the longest time until a checkout's records were below the last stable
offset, at 500/s. The storm is the message delays and fsync stalls of `workloads/storm`.

| Fault | Before | After | In the storm, before | After | Change that acts here |
|---|---|---|---|---|---|
| Broker killed | 21, 34 | 12, 28 | 979, 1,452 | 836, 1,046 | `TakeoverQueue` |
| Broker paused | 946, 1,024 | 925, 1,022 | 1,655, 2,110 | 1,634, 1,922 | `TakeoverQueue` |
| Shard leader killed | 58, 446 | 36, 42 | 830, 1,120 | 745, 1,066 | early connections |
| Shard leader paused | 893, 936 | 830, 840 | 1,521, 1,956 | 1,444, 1,664 | campaign timer, early connections |

| Wait | Change |
|---|---|
| Clients resent to an appointee before its takeover had ended, were refused, and backed off for up to 200 ms. | `TakeoverQueue` holds native writes and OffsetForLeaderEpoch for up to 1 s. |
| A new shard leader dropped pushes to brokers that it had no connection to, and the partition asked 400 ms later. | It connects when its term starts. |
| A campaign started at the next 100 ms poll. | It has its own timer. |
| A consumer's Metadata and OffsetForLeaderEpoch requests each queued for up to 500 ms behind a fetch, which waits because open transactions hold every partition back. | A waiting fetch ends when another request is queued. Its gain was not measured. |

On real processes at 20,000/s, with one run of each version, the longest checkouts were these. The
later version also has other changes, and the differences are within the variation between runs.
A third run, beside unrelated heavy disk writes, was saturated and is left out.

| Fault | Before | After |
|---|---|---|
| Shard leader killed, paused | 546, 1,217 | 633, 1,275 |
| Broker killed, paused | 652, 1,752 | 617, 1,651 |
| Broker paused in the storm | 4,932 (commit 2,502) | 2,282 (commit 2,048) |

In the later run's 62 s of storm, no healthy broker was declared down, and the only elections were
two handovers to a preferred leader.

**Not tried:** a new shard leader answers little for its first 300 ms. In one profile, 21 of its
loop's 55 samples in that time were inquiries, which brokers resend for every open transaction.
Only those decided just before the failure can have lost their push, so the others could wait.

The failure timeouts were not lowered. They are most of a pause's cost, but garbage collections of
200 ms and more occurred in these runs, and a false failover under load creates the backlog above.

### Stock consumers and a paused broker

In 2 of 4 pauses of a broker at 20,000/s, one of 8 consumers got nothing from it until it resumed. The
causes are inferred from the client's source and a profile.

- A consumer whose partitions are all on that broker has no other fetch through which to be told.
  Closing one of its idle connections would not help: the client prefers a connected broker for its
  metadata request. Only `request.timeout.ms` ends this wait.
- A refresh that is due at once is safe. The client sends no fetch while one is due, so the broker
  that has just answered has no request in flight, and is chosen. But a refresh that waited for a
  backoff finds a fetch in flight everywhere, and goes to a random broker. Leaderships used to return
  in batches of 4 every 500 ms, which kept consumers refreshing throughout `workloads/failures`. They
  now return in batches of 32 every 4 s, and not while a broker has missed a heartbeat. The gain in T10
  was not measured.

## Reassignment

The partition's leader changes the membership and reports its voters; the controller then removes the
other replicas. Counter-example to the obvious version: the target changes from ABC to ABD and back to
ABC. A delayed report of voters ABC, made before the first change, completes the second, and D is
deleted while it is a voter and C is not. So a new target set starts a new leader epoch, and only
reports of the current epoch count. Randomized retargeting under faults does not hit this window
(six seeds pass without the rule), so `PlacementTest` checks the rule directly.

A requested reassignment did not check the limit on replicas per broker, and one broker above that limit
makes every topic creation fail. It now checks its new brokers. A drain still ignores the limit, because
restoring a lost broker's replicas matters more.

## On real processes

One 60 s run on a busy machine: 3 controllers, 6 brokers, 108 partitions, 1,000 txn/s, with a broker
killed and restarted, another paused for 4 s, a partial drain and a rebalance. The history check passed,
with no failed or unknown checkout. New leaders were chosen 57 ms after the kill and 0.97 s after the
pause; the longest commit took 1.02 s. The drain moved about 3 small partitions a second.

The longest checkout took 4.1 s: deliveries from the paused broker's partitions resumed only with the
broker, because nothing made the stock consumer refresh its metadata. `BrokerFailureNotifier` now does.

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
