# Bugs found by simulating whole clusters

Each component had passed its own randomized tests before whole nodes first ran under faults. In
about 250,000 seeds no answer was wrong or changed. The bugs below lost a partition or availability.
Seeds refer to the commit at which they failed.

## 1. Old metadata deleted replicas that had become voters again

**Seen** once in 190,000 seeds (62528): a partition had no leader for good, although all nodes ran.

**Cause.** A partition moved from brokers 6 and 8, and back within a second. Their metadata lagged,
so they still held their replicas, and the leader made those voters again. Then the older metadata
arrived, and both deleted their replicas. Two of three voters were gone, with whatever only they had
acknowledged. Generations did their job, so the recreated replicas did not vote with empty logs.

**Fix.** A node is added again only in a later leader epoch, so a broker does not delete a replica
whose term is above the epoch of the metadata that removes it. Test:
`oldMetadataDoesNotDeleteReplicasThatHaveBecomeVotersAgain`.

**Why it was so rare.** One deleted voter rejoins by itself and no check noticed; it took two at
once. The simulation now fails on the first deleted voter, moves a partition several times in a row,
and delays metadata more often than other messages. The bug, planted again, now fails seed 79.

## 2. A founder that lost its disk stranded clients and brokers

**Seen** in about 1 of 1,000 seeds (9012, 11123, 20097).

**Cause.** The founder served as soon as it alone had stored the cluster id, about 100 ms before the
other controllers asked for it. A client or broker that learned the id in that window kept it, while
the wiped founder founded a second cluster.

**Fix.** No node serves, and no broker joins, until a controller majority has stored the founding.
Test: `founderThatLosesItsDiskLeavesNoNodeInAnotherCluster`.

## 3. A reachable majority without the shard's leader gave no answer

**Found** while deciding which partitions excuse a late resolution: the promise names a reachable
majority, but clients and brokers sent only to the leader. If just that link is cut, the leader keeps
its quorum and no election follows, so handles stayed unresolved and readers stayed blocked for as
long as the cut lasted.

**Fix.** While the leader shows no quorum, resolutions and inquiries go to any responsive controller,
which forwards them (`RequestForwarder`). Commits are not forwarded: refusing them breaks no promise.
Deposing a leader that some client cannot reach was rejected, because one client could then cause
elections. Test: `resolvesAndReleasesReadersThroughAMajorityThatExcludesTheLeader`, and the fault
`CONTROLLER_CUT`, which excuses no time limit. Planted again, this bug survived several hundred
seeds, because overlapping faults excused nearly every 10 s interval. Some seeds now have one long
fault at a time, and seed 62 catches it.

## 4. A corrupt segment head made records unreadable on its replica

**Found** by reading the code after seed 11195. A head holds the aborted ranges before it, and other
replicas cannot supply it because their segments begin elsewhere. The simulation hid this: its late
reader read from any replica, while consumers read from the leader.

**Fix.** The head is computed again from the previous segment (`HeadRebuilder`). Half of the seeds
now read from leaders only. Test: `servesOnlyCommittedRecordsFromSegmentsWithCorruptHeads`.

## 5. The load generator reported wrong offsets

A retransmitted write may be acknowledged with `UNKNOWN_OFFSET`, which the history's digest treated
as an offset: `WRONG_OFFSET` in 20% of the seeds, and in any benchmark with failovers.

## 6. A delayed answer of a lost founder put a controller in another cluster

**Seen** once in 24,000 seeds (2011326 at 22758aa): one controller of five never served.

**Wrong guess.** Reading the code suggested that it had stored the first founding before the founder
lost its disk. Then it would have told the new founder, which would have adopted that founding.

**Cause.** The message trace showed the first founder's answer, sent at 0.20 s, held back until after
1.16 s, when the controller had told the wiped founder that it belonged to no cluster. It then stored
the first founding, and the others the second. A controller that was still syncing the first founding
gave the same wrong answer.

| Option | Result |
|---|---|
| Let a controller that never served adopt the majority's founding | With 3 controllers the late one counts the lost founder and itself as a majority and does serve, so this misses a case. It also needs an exception to the handshake's cluster id check |
| **Make "no cluster" a promise, as in Paxos** | chosen: no node ever changes its cluster |

**Fix.** A controller discards its queries in flight when it first answers a run of the founder, and
does not answer while it stores a founding. The first node to accept a lost founder's founding
must have asked before the new founder started, so it either reports that founding or has discarded
it. Tests: `delayedAnswerOfAFounderThatLostItsDiskIsNotStored` and
`controllerThatIsStoringAFoundingPreventsASecondOne`.

## 7. Corruption that no replica could repair in place

**Seen** in seed 11195, and then hidden: the simulated reader skipped to the highest log start offset
of any replica. A real consumer waited at a corrupt entry that the other replicas had expired. A
corrupt head of the oldest segment kept its replica from sending snapshots and, after a restart, from
knowing its log start offset.

| Option | Why not |
|---|---|
| Delete the damaged segment, or export a later head | segments end at different indexes on each replica, so this gives up retained records |
| Give up leadership | the preferred leader gets it back, and the damage stays |
| Rebuild the replica as a new member | copies a whole partition for one byte, with a voter missing meanwhile |
| Write a new first segment | needs a second way to write segments and their index points |
| **Start the log at another replica's oldest snapshot, in memory** | chosen; the files do not change, and a restart repeats the repair |

**Fix.** `PrefixDownload`. An earlier snapshot is advanced to this log's base with the source's entries.
A later one may fall into the corrupt index interval, whose remaining entries are then fetched and
kept too. The metadata log and the shards have no consumers, and move to a later snapshot of their
own. The reader now skips only on `OFFSET_OUT_OF_RANGE`, and a new fault damages both copies of the
oldest heads. Tests: `CorruptPrefixTest`, `shardLeaderWithACorruptOldestHeadRebuildsAWipedReplica`.

## 8. A delayed announcement postponed refusals

**Seen** in seeds 42197 and 49025, and excused at first: under network faults the refusal check started
up to 5 s later. Seed 2012347 exceeded even that. [Quorum evidence](../../decisions/quorum-evidence.md) has the cause
and the fix, and the check no longer has that allowance.

## Not fixed

- **Evidence dies with its witnesses' disks** (seed 6428). All three controllers had been replaced
  one by one; then two were restored from copies made before that. Nobody knew those directory ids,
  so the first copy joined as a new member. The second held evidence against the first, which set
  its logs aside, and the majority was lost. This is a rollback without a witness, which the
  guarantees exclude, so the simulation now discards a backup when another node is damaged.

## Runs

| Seeds | Commit | Simulated hours | Failed seeds |
|---|---|---|---|
| 102,400 | an early one | 1,952 | 1: two old disks without a witness |
| 89,600 | with one more kind of fault | 1,709 | 4: one server bug, one late refusal, two errors of the simulation |
| 24,000 from 2000000 | 22758aa | 482 | 2: bugs 6 and 8 |
| 1,000 each, from 3000000 | 26e4019, 6a69938, 2f58c94, ec4b32a | 80 | 0 |
| 6,000 from 3004000 | 990466e | 121 | 0 |
| 1,000 each, from 3010000 | b3817b7, d8895b2 twice, 0e2aa37 | 80 | 0 |

At 990466e all 29 planted bugs were caught. The last was `open-returns-before-propagation`, at seed 783.

## 129,000 seeds at fcfbb00

The first long run with gateways, deferrals, demotion, Kafka-protocol clients and lasting partial failures. 14 seeds failed.

| Seeds | Failure | Cause | State |
|---|---|---|---|
| 9234444 | `Committed` reported offset 191 for a record at 194 | A replica sent its deferral mark to the former leader. That one stored it without passing it on, and then skipped it as known in its own evidence read. The new leader called the offsets final | fixed, `DeferralMarkerTest` |
| 9041277, 9161197, 9092718 | no commit while a key store stalls | On a node with both roles the store blocks checkpoints, so the log refuses writes, but only the controller was demoted | fixed, `CombinedNodeTest` |
| 9172629 | a producer does not open | Its first gateway is cut off but answers probes, and the producer tries no other node; by reading, because the stale metadata lists the other brokers as demoted. `GatewayPool` now uses the bootstrap servers when its gateway shows no quorum | fixed, `TransactionTest`; [replayed](changed-tests.md#confirmed-later) |
| 9061553 | one call is refused 2.2 s after a broker is cut off | probably the same gateway choice | passes with that fix |
| 9212187 | one call returns `UNKNOWN` after 0.8 s | the isolated node was still the relay of another broker, which was then declared down | [fixed](../../decisions/link-routing.md#false-failures-and-a-silent-relay) |
| 9032712, 9092106, 9133966, 9153858 | a call is admitted 2.403 to 2.412 s after the quorum's loss | The manual counts 2.4 s from the last confirmation, which can arrive after the loss; the check counts from the loss. The evidence now expires one round trip earlier | fixed, `TransactionTest`; replayed |
| 9153805 | a reader waits over 10 s for an open transaction after the faults | The check's error: it took a paused producer's queued attempts for returned calls, so an abandoned transaction began during the 10 s | the check now waits for them |
| 9176224 | a Kafka producer does not commit within 20 s while one process is slow | A slow leader's successor became slow for a reason of its own. `HandoverPolicy` took that for load, and left it the groups for up to a minute. An open then outlasted the client's request timeout of 1.3 s | fixed: the first slow successor is demoted too |
| 9057441 | `EXPIRED_COMMIT` | The check's error: it counts from the client's begin, and this stock transaction's first write was accepted 22 s later | it counts from the first stored write |

The three stall seeds and 9234444 pass on fcfbb00 with only their fixes applied. The wrong offset appeared once in 129,000
seeds, after reviews by reading had found nothing and about 13,000 earlier seeds had passed.

With both fixes (2978265), 2 of 31,000 further seeds failed. In 10171177 a commit took over 10 s while a client's link had failed,
because of stale evidence about its gateway; that is fixed. 10131659 has the cause of 9176224.

At fcfbb00, seeds caught 46 of the 47 planted bugs that they check. `resolve-needs-the-leader` survived 2,000 seeds;
`LinkRoutingTest` now catches it.

## Compaction

The history check needs every record, and compaction removes some. So there are two workloads. The checked topics have unique keys, and a fault switches their
cleanup policy. Another topic's keys are replaced and deleted, each by one client that resolves a transaction before its next, so that every key's last value is known.

| Seeds | Failure | Cause |
|---|---|---|
| 12 of 4,500, such as 20350730 | `LOST_TRANSACTION` | The reader's. It skipped to the log start offset of a rebuilt follower, which gets the chunks only after its snapshot. No consumer reads from a follower. It now skips only on a replica that has caught up |
| 6 of 4,500, such as 20351132 | replicas not restored in 25 s | The new workload's. Values of 40 KB, meant to give a pass several chunks, outgrew the smallest catch-up rate. The chunk size is drawn instead |
| 21360129, 21361278 | a stock producer got `OUT_OF_ORDER_SEQUENCE_NUMBER` | [The server's](../../decisions/compaction.md#details) |

## Seeds during the changes to failover and replication

| Seeds | Commit | Failure | Cause and fix |
|---|---|---|---|
| 22362077 | ff8e1bd | a stock producer was fenced without a replacement | Its new epoch was closed as idle while the open request waited for another shard. Only a replacement fences now (`ProducerFencingTest`) |
| 22362037 | ff8e1bd | a new consumer got nothing from a slow broker for 10 s | Each retention check read the same segment heads again, and over 100 such reads were queued. They now share one (`RetentionTest`) |
| 22370251 | ff8e1bd | a rebuild took over 25 s | A follower that was busy for milliseconds was probed after 300 ms. It now is at the next poll (`RaftReplicationTest`) |
| 24360524, 24360608, 25351620, 25372246 | d490421, 7d3ffd9 | a stock producer did not commit in 20 s | A slow node was not demoted, because a peer had been shortly before. [That now needs evidence of load](../../decisions/leadership-follows-service.md) |
| 25360589, 25362070 | 7d3ffd9 | `UNKNOWN` during a one-way link failure | On a shared connection the peer's heartbeats counted as responses, so the detour took 9 s (`LinkRoutingTest`) |

**A wrong guess.** For 22362037 the binary search of the segment heads was suspected, and the seed passed once that was changed. But any change makes a seed
take another course. With the change enabled only from the failing step on, it still failed. The search is exponential anyway now, which takes 7 disk reads instead of 13 in `RetentionTest`.

## Seeds after the code freeze

Seeds that begin with 40 replay at e111bc6. Those with 41 ran on f6a6a6c before its last rebase, which changed neither the server nor the simulation.

| Seeds | Failure | Cause | State |
|---|---|---|---|
| 40000520 | `UNKNOWN` with a slow broker | The search for a resent write read 256 offsets from the disk. It now starts with 16 | fixed, `RetentionTest` |
| 40043274 | a consumer waited for 32 s | It asked only an isolated broker, whose outdated metadata omitted demoted brokers. Such a node now lists all | fixed, `KafkaRedirectionTest` |
| 40045705 | replicas not restored in 25 s | The check's: it required equal applied indexes while a compaction kept appending | corrected |
| 40092525 | a group had no offset | The workload's: an `OffsetFetch` for all partitions omits a first offset that is pending | corrected |
| 40041231, 40063019, probably 40099965 | a stock producer did not commit in 20 s | `HandoverPolicy`'s cooldown leaves a slow controller its shards, and an open outlasts the client's request timeout of 1 to 2 s | [fixed without load](../cluster/slow-successor.md) |
| 40064447, 40067781 | the same | A broker that became slow 2 to 3 s after a peer's demotion kept its leaderships | [fixed without load](../cluster/slow-successor.md) |
| 41002950, 41024036 | the same | not examined | [fixed without load](../cluster/slow-successor.md) |
| 41022875 | `OUT_OF_ORDER_SEQUENCE_NUMBER` for a valid batch | The leader of term 6 did not know of term 7, which had stored the previous batch. `PartitionLeader` should call `confirmLeadership` before it refuses a gap | [fixed](../kafka-clients/deposed-leader-refuses-valid-batch.md) |
| 41025399 | resolutions took over 10 s | Over 4,000 simultaneous calls met one shard with `maxPendingRequests=128`, and were answered at about 500 per second | [fixed](../resources/resolution-burst.md) |
| 41022274 | the same | not examined | [fixed](../resources/resolution-burst.md) |

The cooldowns keep overload from moving leaderships in a circle. Applying them only under load should fix the first two open rows, but needs load tests too.

## Found by reading

Votes, deferrals and their evidence, restores, HTTP commits and compaction were read again for losses and wrong answers. Each finding failed a test first.

- A repeated open request without a `transactional.id`, whose epoch had been closed as idle, got `PRODUCER_FENCED`. That is permanent, so a node's HTTP producer
  would have refused every commit until a restart (`ProducerFencingTest`).
- A stock transaction committed although one of its topics was deleted, if the shard's leader had changed since (`TopicDeletionTest`). The deleted replicas now
  request the abort. A commit can still win against that request during an election; it is then ordered before the deletion.

## Failures that were the simulation's own

- A worker slept through a disk stall that had been ended early (0.7% of the seeds).
- A queue limit of 32 made a burst of several hundred resolutions take over 10 s. It is now 128.
- The late reader made one read per 40 ms, too few for 600 small segments.
- A controller that ran for 8 ms between two samples was recorded as certainly down (15219).
- The only producer was paused or isolated for all 10 minutes (25351016).
- A replica was removed, deleted and made a voter again between two samples. Followers now apply late, so it looked like a deleted voter (28360794).
- The timer of a stall that had ended early removed the record of a later, equal one, which hid the loss of a quorum (33230036).
- The request that ended a drain overtook the one that started it (2320).

## Choices

- **Readers call the broker's read interface**, not the Kafka layer, so that they can read from
  deposed leaders and followers. The Kafka layer, groups, Netty and RocksDB are not simulated.
- **The workload is not the load generator's**, which behaves like a careful application. This one
  resolves handles and closes keys while their commits are in flight.
- **Each seed enables a random subset of the faults**, since with all of them on the cluster rarely
  gets far enough to meet a rare one.
- **The simulator was not optimized.** Its profile is flat: the event queue has 12% of the samples, and no other method more than 4%.
