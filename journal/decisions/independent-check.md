# The independent check

The simulator, `bench` and `check` were written together with the system, so they can share its
misunderstandings. `independent-check/` was written afterwards by a model that had written none of
the code, from the requirements, the README, `docs/` and the client's public classes, without reading
`testkit/history` or `testkit/workload`. [The manual page](../../docs/independent-check.md) has the commands.

## The promises

| Promise | Source | Violations that test it |
|---|---|---|
| A commit call returns one of three answers within 10 s | brief; guarantee 1 | `FAILED_COMMIT_CALL`, `LATE_COMMIT_CALL` |
| A handle resolves within 10 s of a reachable controller majority, from any client | brief; 2 | `LATE_RESOLUTION`, `FAILED_QUERY`, `UNRESOLVED` |
| The answer, and its log position, never change | brief; 2; client guide | `CHANGED_ANSWER`, `CHANGED_LOG_INDEX` |
| Committed means durable on majorities, until retention | brief; 3 | `LOST_TRANSACTION`, `COMMIT_WITHOUT_QUORUM`, `READER_FAILURE` |
| All records or none, at any isolation level | brief; 4 | `PARTIAL_TRANSACTION`, `ABORTED_READ`, `CORRUPT_RECORD` |
| Each record at one offset, the one that the commit reported | 4; client guide | `DUPLICATE_RECORD`, `OFFSET_CONFLICT` |
| Partition, send, flush and real-time order | brief; 4 | `DELIVERY_ORDER`, `SEND_ORDER`, `FLUSH_ORDER`, `REAL_TIME_ORDER` |
| An older epoch commits nothing after a new one has opened; of two concurrent openings one loses | brief; 5 | `FENCED_COMMIT` |
| An expired transaction is aborted, and readers advance within timeout + 15 s | brief; 6 | `EXPIRED_COMMIT`, `LATE_DELIVERY` |
| Refusal at once without a quorum | brief; 7 | `MISSING_REFUSAL` |
| A key commits at most once; `ABORTED` means closed; a duplicate names the winner | README; 8 | `KEY_COMMITTED_TWICE`, `CLOSED_KEY_COMMITTED`, `WRONG_WINNER` |
| A lookup finds a key that was committed before it began | `KeyStatus` | `STALE_LOOKUP` |
| Consume, transform, produce processes each input once | client guide | the checks of guarantees 3 and 4, on the copy |
| An empty disk rejoins by itself; a wrong clock costs only time | 3; operations | all of them, under those faults |

Not checked here: stock producers and non-Java clients, KIP-848 groups, a new client with every broker
down, the expiry of keys and key handles, corrupt disks, `recover`, reassignment,
interrupted and closed clients, security, the HTTP API, input limits and performance figures. The
project's own tests cover those.

A second model that had written none of the code compared this list with the requirements, the README and
`docs/guarantees.md` at a6dfc35, and made runs 12 to 14. The check then also left out these; [release 0.2.0](#release-020) added some:

| Source | Not checked |
|---|---|
| 3 | That a group keeps committing after the loss of a minority of its disks, and that a rebuild ends. A partition that aborts every write violates nothing here; see finding 8. |
| 1 | Commit calls on an event loop that the application supplies, and how soon an overload is refused. |
| 2 | The error for a mistyped or foreign handle; a status's shard and abort reason. |
| 6 | The abort after 2 s of a producer's silence. Only timeout + 15 s is checked. |
| 7 | `DISK_FULL` from a majority of full disks. The 2.4 s are checked as 3 s from the fault, and "at once" as 500 ms. |
| brief; 4, 5, 8 | A transaction on several topics, and a key or `transactional.id` that two processes share. A recorder writes to one topic, with keys and ids of its own. |
| brief | 60 brokers, and 300 ms disk stalls with 50 ms of jitter. |
| README | The checkout example's reconciliation. |

## Method

A recorder has 16 producers and 400 to 600 threads, and one monotonic clock, so every order that it
checks is exact. After the last fault, new clients resolve every handle and key and read everything
from offset 0. That finds a record that was lost after its delivery, which `check` cannot.
`CorruptedHistoryTest` applies 42 corruptions to a valid history, expects exactly the named
violations, and requires a corruption for each kind of violation.

The separate virtual machines were 5 controllers with 4 cores, 9 brokers with 6 cores in 3 racks, 2
recorders on one topic, and 3 machines that ran `bench` with `workloads/checkout` as background load.
A round trip took 3 to 4 ms, and traffic went through tunnels that used the machines' own cores. A
power loss dropped unsynced writes; partitions dropped packets.

## Runs

Counts are the recorders' own; they leave out the background load. Every committed record was
delivered three times: live, in the re-read, and through the copy.

| Run | Where | Commit | Background load | Transactions | Committed | Of those, answered `UNKNOWN` | Result |
|---|---|---|---|---|---|---|---|
| 1 | separate machines, 540 s | 3b18d11 | 40,000/s offered | 474,868 | 252,514 | 679 | No wrong answer. 401 late resolutions and 5 late deliveries: findings 2 and 3. |
| 2 | the same cluster afterwards, 235 s | 3b18d11 | 15,000/s offered | 95,607 | 14,577 | 5 | No wrong answer, but 70% of the checkouts failed: finding 1. Also 170 late resolutions, 55 late deliveries and an incomplete copy. |
| 3 | one machine, 3 controllers and 4 brokers, 170 s | a4fa68f | none | 142,657 | 89,778 | 152 | Passed, with the outage ending when a majority listened. Counted from the restart command, 60 resolutions took up to 12.3 s. |
| 4 | separate machines, 350 s | 09b0bad | 40,000/s offered | 189,032 on one recorder | 108,776 | 484 | Both recorders passed. The other one's counts were not kept, except for its 1,043,296 records. |
| 5 | one machine, as run 3 | 27fbd23 | none | 145,853 | 89,746 | 640 | Passed. |
| 6 | separate machines, brokers with 8 cores, 555 s | 785461d | 40,000/s offered | 1,275,578 | 688,095 | 742 | No wrong answer or loss. 2 late resolutions and 10,664 late deliveries: findings 2 and 5. |
| 7 | separate machines, brokers with 4 cores, 454 s | 7c14d74 | 40,000/s offered, which saturated the load machines' network | 729,862 | 442,478 | 404 | Both recorders passed. |
| 8 | separate machines, brokers with 2 cores, 530 s | d8895b2 | 40,000/s offered to saturated brokers, with a retry backlog of up to 700,000 | 710,638 | 376,095 | 561 | Both recorders passed. |
| 9 | one machine, as run 3, 150 s | ec4b32a | 15,000/s | | | | A broker ran out of heap while it started: finding 6. The script then failed before the re-read, so nothing was checked. |
| 10 | the same, to catch finding 6 with a heap dump | ec4b32a | 15,000/s | 109,244 | 64,030 | 7 | Passed; the finding did not recur. |
| 11 | the same | d8895b2 | 15,000/s | 113,433 | 66,309 | 12 | Passed. |
| 12 | separate machines, brokers with 2 cores, 530 s | a6dfc35 | 40,000/s offered to saturated brokers, a median of 29,500/s committed, with a retry backlog of up to 790,000 | 658,741 | 312,123 | 421 | Both recorders passed, and `verdict audit` found no disagreement in 13.7 million markers. **31 partitions of the background load had no leader for 99 s: finding 8.** |
| 13 | one machine, 3 controllers and 6 brokers, 190 s | a6dfc35 | 40,000/s, with a retry backlog of about 600,000 after outages | 99,043 | 48,454 | 162 | Passed. |
| 14 | separate machines, brokers with 2 cores, 530 s | 7aeaf68 | 40,000/s offered to saturated brokers, a median of 31,400/s committed, with a retry backlog of up to 730,000 | 656,735 | 312,404 | 780 | Both recorders passed, and `verdict audit` found no disagreement in 27.4 million markers. No voter lagged at the wipe, so [a separate experiment](#after-the-fix) tested finding 8's fix. |

| Run | Faults |
|---|---|
| 1 | One controller isolated; three isolated from each other and the rest; one-way partitions of a controller and a broker, in each direction; partial partitions among controllers, between racks, between a recorder and three nodes, and between controllers and a rack; a recorder isolated for 24 s; pauses of three and of two controllers; power loss of a controller, a rack, two racks, three controllers, and twice of every node; disks limited to 20 operations per second; clocks stepped by ±2 days and back; a broker wiped; a controller's machine destroyed and replaced. |
| 2 | A recorder isolated; a partial partition; the controller majority cut off for 28 s; twice the power loss of every node, once with slow disks. |
| 3 | Kills of single nodes, of two brokers and of all nodes; pauses of single nodes and twice of the controller majority. |
| 4 | Three controllers isolated; clocks stepped by ±10 days and back; a partition between racks; power loss of every node; a recorder isolated; a broker wiped; a controller wiped while two others were paused; three controllers paused. |
| 5 | As run 3, with two kills of all nodes. |
| 6 | Three controllers isolated; one-way partitions in each direction; four partial partitions; a recorder isolated; clocks stepped by ±10 days and back; power loss of every node with slow disks, after which three controllers ran for 20 s without a broker; power loss of two racks; a controller and a broker restored from old copies, which both detected; a controller's and a broker's disk filled; SIGTERM; pauses of three and of two controllers; a broker wiped; a controller's machine replaced; a last power loss of every node before the re-read. |
| 7, 8 | As run 6, with one partial partition, 30 s of three controllers without a broker, and a controller wiped instead of replaced. |
| 9 to 11 | As run 5, and a kill of all nodes before the re-read. |
| 12 | As run 8, from a schedule that was written again from this table. |
| 13 | As runs 9 to 11, likewise written again. |
| 14 | As run 12, from its scripts and the times in its logs. The partial partition's sides, the order of the one-way directions, the limits of the slow-disk period and of the pause of two controllers, and the client machines' sizes were inferred. Every node's metrics were also read each second. |

| Longest, with the quorums reachable | Limit | Run 3 | Run 4 | Run 5 | Run 6 | Run 7 | Run 8 | Run 11 | Run 12 | Run 13 | Run 14 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Commit call | 10 s | 9.6 s | 9.6 s | 9.1 s | 9.1 s | 9.1 s | 9.1 s | 9.1 s | 9.1 s | 9.1 s | 9.1 s |
| Resolution | 10 s | 4.4 s | 4.8 s | 3.4 s | **10.2 s** | 5.5 s | 5.7 s | 4.5 s | 5.3 s | 7.2 s | 5.3 s |
| Delivery | 5 + 15 s | 8.4 s | 15.6 s | 6.8 s | **128.5 s** | 12.8 s | 10.6 s | 5.1 s | 8.0 s | 9.4 s | 7.2 s |
| Admission after the loss of the quorum | 2.4 s | 2.1 s | 2.2 s | 2.0 s | 2.1 s | 2.2 s | 2.2 s | 1.7 s | 2.2 s | 2.3 s | 2.1 s |
| Refusal | at once | under 1 ms | 15 ms | 1 ms | 3 ms | 2 ms | 2 ms | 3 ms | under 1 ms | under 1 ms | 24 ms |

The background load's own history was not checked in runs 7, 8 and from 12 on. Its progress shows what a wiped broker costs.
In run 7, at 20,000/s, the slowest load process's commit p99 per second was mostly 60 to 110 ms before the wipe, up to
516 ms in the 4 s after the kill, and 140 to 200 ms for the next 6 s, while the broker copied its data. In run 8, at
15,000/s on brokers that were already near saturation, it went from 115 to 540 ms to 2.9 s, and then to 230 to 800 ms.

In run 13, the background load committed almost nothing for 4 s, about 45 s after the last restart and without an injected
fault. The controller moved 366 leaderships for `NO_QUORUM` then. All nodes shared one disk, whose latency was not
recorded, and the cause is not known. The recorder's scenarios had ended.

900 fresh simulator seeds (730000 to 730899, 18 simulated hours) passed on 27fbd23. Before that, seeds
450 and 720971 had failed because a producer that opened just after a full disk was refused for
good; opening now retries (97d58bb).

## Findings

### 1. A step of the wall clock deleted records or filled the disk (fixed)

In run 2 only 30% of the checkouts committed, before any fault of that run. That is (2/3)³, the
share that avoids one of three replica sets, and the controller had logged two brokers of one set
as `DISK_IMPAIRED`. Those were the three brokers whose clocks run 1 had stepped two days ahead and
back. Segments carried the wall-clock time of their last entry, so the ones written meanwhile would
not expire for two days, and retention deletes only a prefix. (The full disks are inferred: they
were at up to 72% when last measured, three minutes earlier.) The same code deleted every record,
read or not, when the clock stepped forward by more than the retention time.

Keys and group offsets had tests for clock steps, and records had none; the simulator steps clocks
by an hour at most. Segments now age by `StorageClock`. Two tests in `RetentionTest` fail without it.
The cost is that retention does not count the time for which a broker is stopped.

Reading the other users of the wall clock showed that a new group coordinator whose clock was ahead
expired consumer offsets. That was fixed too (cd5a770). Run 4 stepped clocks past the retention time
of 7 days, lost nothing, and ended with its disks at 28%.

### 2. Resolutions were late under overload (fixed)

Run 1 offered more than its 9 brokers could carry once a backlog had built up: 500,000 checkouts were
pending, commit calls timed out, and throughput fell to between 5,000 and 30,000 per second. Most of
its late resolutions come from restarts (see below). About 75 do not: after two paused controllers
resumed, while a replaced one was catching up, they took up to 15 s with a majority reachable.
The suspected cause is that clients resent everything pending each second to saturated nodes.
Clients now refuse new transactions while their calls queue, and resend less often (61ff51d). Run 4
repeated the scenario, and its longest resolution took 4.8 s. Resolutions have a queue limit of their
own but no priority on the network or the event loop, so enough overload can still delay them.

It did in run 6. When the brokers returned from a 30 s outage, the background load retried its whole
backlog against controllers that had just restarted. Key resolutions then took 3 to 9 s, and two took
10.1 and 10.2 s. Only one query of a transaction handle in that period was seen to take over 3 s.
That points at the key store's worker, where a key resolution waits behind the key reads of up to
200,000 pending commits. Resolutions now overtake those commits (baa80a0), and producers
refuse the excess of an overload (ec4b32a). Runs 7 and 8 repeated the scenario, and took 5.7 s at most.

### 3. Deliveries were late on an overloaded replica set (not seen again)

In run 1, five records reached a recorder 22 s after its isolation had ended. The other recorder had
gaps of up to 18 s on the same partitions. The cause was not isolated: it may be the overload, or the
recorder's consumer timeout of 3 s with large fetches. The 55 late deliveries of run 2, up to 24 s,
followed the power loss of every node while disks were full. Finding 5 may be the cause of both, since an
isolated consumer also returns to its bootstrap addresses. Runs 7 and 8 had no late delivery.

### 4. `bench` saw commit calls return after 10.14 s

In run 2, 567 of the background load's calls exceeded 10 s, on event loops that 200 producers
shared and saturated. The client guide excepts that case. The default `commit.timeout.ms` has since
been lowered (d478d0d). No call of a recorder took more than 9.62 s.

### 5. A consumer stalled on single partitions after the power loss of every node (fixed)

In run 6, one recorder's consumer received nothing from two of its 36 partitions for 150 and 160 s
after the brokers had returned. The other's stalled on six, for 30 to 85 s. Nothing was lost or
reordered. What is known:

- All stalled partitions belonged to one replica set, most of whose partitions one broker led after
  the restart. The background load's consumers were millions of records behind, so that broker was
  reading from disk.
- Each stall began at the consumer's position at the power loss. The same consumer kept receiving the
  set's other partitions.
- The last stable offset had advanced: each recorder read a partition on which the other was stalled.
- The stalls ended during leader moves, a reconnection, or the next power loss.

A fetch session that had been opened by topic name accepted later requests by topic id, and the client then
skipped some partitions' records (771a03b; [the details](../bugs/tests/bugs-found-by-fault-tests.md)). None of the suspects at the
time was right: a blocked `PartitionWatch`, a failing disk read, or the consumer's position validation. The stall
had appeared in only one of several such power losses, so the evidence for the fix is `KafkaFailoverIT`, more than
the passes of runs 7 and 8. The recorder used to discard its clients' log, and now keeps it.

### 6. A broker ran out of heap while it started (likely cause fixed)

In run 9, a broker with the local cluster's default heap of 1,536 MiB was killed 17 s after a restart, while it
caught up under a retry backlog. Its next start ended with `OutOfMemoryError` before it served. The check's script
deleted the data directory, and the failure never recurred, on the old code either. [A likely cause](hardening.md#a-broker-ran-out-of-heap-while-it-started)
was found by reading, and fixed in 0fd34b4.

### 7. A rebuilt replica kept its copy for a second retention period (reduced)

In run 7, a rebuilt broker held 4.2 GB of segments while its peers' whole directories had 2.1 to 2.4 GB. Copied
segments aged from the time of the copy. They now expire when a peer has deleted them (990466e), but only as
whole segments.

### 8. Partitions had no leader while a wiped broker was rebuilt (reduced)

In run 12, 31 of one replica set's partitions had no serving leader from the wipe of one broker until the
last power loss, 99 s later, although both other voters were up. They served again about 20 s after the restart. The
background load's commit p99 was 9.1 s meanwhile, and its undelivered count reached 1.2 million. No answer
was wrong. The recorders' partitions were not among the 31, and no violation describes a partition that only
fails its writes. The logs show:

- One surviving voter was far behind in those groups, 3 minutes after its rack's power loss and 1 minute after a SIGTERM.
  It installed snapshots just after the wipe, so a commit needed reads from the other survivor's disk.
- The controller moved the 31 leaderships 17 times for `NO_QUORUM`, every 3.6 to 9.2 s, in turn to all three
  brokers, the empty one included.
- The empty broker got its snapshots of those groups 16 s after it was first appointed. The saturated source served about
  10 snapshots a second then.
- The source's retention passed the lagging voter again, up to twice per group.

The likely cause was found by reading a6dfc35. `CatchUpThrottle` ran one read at a time, in order, so
a group without a quorum waited behind the hundreds of groups of a rebuild. `LeaderSelector` gives an appointee at most 8 s,
whatever its progress, and a read for an ended term is discarded. Once the queue's delay exceeds an appointment, no
read helps. The brokers had one event loop on 2 saturated cores; the defect may need that.

7aeaf68 [serves such reads first](../bugs/tests/bugs-found-by-fault-tests.md#partitions-without-a-leader-during-a-rebuild). Runs 12 and 13 precede it.

#### After the fix

Run 14 did not meet the precondition: the voter that had lagged in run 12 caught up about 40 s after its SIGTERM, 20 s before the
wipe. These are single runs on different virtual machines, whose speeds vary.

| | Run 12 (a6dfc35) | Run 14 (7aeaf68) |
|---|---|---|
| Longest time without a serving leader after the wipe | 99 s, until the power loss | under 3 s, the metrics' resolution there |
| `NO_QUORUM` moves after the wipe | 17, of 31 partitions each | none |
| Background commit p99 per second, from the wipe to the last power loss | median 9.2 s | median 0.9 s, at most 3.6 s |
| Most undelivered in that period | 1,216,000 | 352,000 |
| The broker restored from an old copy was a voter of all its groups after | 285 s, with a power loss | 105 s |
| The wiped broker was, with a power loss after 99 s in both runs | 263 s | 192 s |

So after the audit, the precondition was forced on the same cluster, under a new background load of 40,000/s and without
recorders. One rack lost power, its three brokers were restarted at different times, and a second rack's three brokers were then wiped together.
Each replica set has 708 partitions. Serving and lagging groups were counted from the brokers' metrics.

| Replica set | 1 | 2 | 3 |
|---|---|---|---|
| The lagging voter was down for | 25 s | 40 s | 52 s |
| It had served before the wipe for | 33 s | 17 s | 4 s |
| Groups in which it lagged at the wipe | about 30 | about 260 | about 650 |
| Most partitions without a serving leader | 46, in one sample | 143 | 567 |
| All served again after | 3 s | 12 s | **37 s** |
| `NO_QUORUM` moves | none | 4, of 132 leaderships | 12, of 2,306 leaderships |
| The wiped broker was a voter of all its groups after | 20 s | 31 s | 97 s |

The livelock did not recur: the number without a leader fell steadily, and nothing else was restarted. What remains:

- A partition cannot commit until its lagging voter has caught up. While set 3 did, the whole background load committed
  fewer than 7,000/s for 32 s. That also relieved the brokers, so the experiment is easier than run 12 in that respect, and it was not run on a6dfc35.
- Four of set 3's moves appointed the wiped broker, for 502 leaderships. Its reads then count as urgent too, and compete with the lagging voter's.
- **`verdict_offline_partitions` stayed 0 on every controller throughout**, so `VerdictPartitionsOffline` would not have fired. It counts
  partitions without an appointee or a live majority, not appointees that do not serve. The sum of `verdict_led_groups` shows those, and `verdict health` uses the same count.

A reading of 7aeaf68 found no defect that affects an answer. It has one new cost. Retention now stays pinned while a read waits, and
reads that are not urgent have no guaranteed share, so only a full disk bounds a pin for a replica that never catches up.
That was not seen: the brokers that served the rebuilds used at most 3.6 GiB of 8, in samples from shortly before run 14's wipe until its audit.

## Mistakes in the check itself

- **An outage ended too early.** The first runs declared its end at the command that restarts the
  controllers. They then need 4 to 8 s to listen: on the separate machines, 3.3 s to pre-touch a
  4 GiB heap and 1.2 s to open the storage. Replaying 200 MB of WAL takes another 3 to 4 s. The promise
  counts from a reachable majority, so later runs measure from outside when a majority accepts TCP
  connections, which still includes the replay. An operator should expect the first answer 10 to 14 s
  after restarting all controllers at that load. The default heap is now 2 GiB.
- **A lagging copy looked like a loss.** In run 2 the consumer group could not commit to the full
  disks, and its missing copies were reported as lost. `reread` now finishes the copy first, and fails
  if it cannot.

## Review of changed tests

A changed fault test must be checked by someone other than its author. The first three rows were
also reverted together and run on 2,000 fresh seeds (700000 to 700599, 710000 to 711399). One failed.

| Change | As strict as before? |
|---|---|
| Simulator: queue limit 128 instead of 32 | No, the load is easier, but the change is justified. With 32, seed 711171 fails: a client retries `OVERLOADED` every 200 ms, so the audit's burst drains at 160 per second. The real limit is 200,000 and cannot be set, and bursts still overflow 128. |
| Simulator: a quorum loss counts from 5 s after a network fault | No. Refusals need the delay, but it also suspended the safety check `COMMIT_WITHOUT_QUORUM`. It then delayed only the refusal check, and has since been removed. |
| Simulator: backups are discarded when another node is damaged | No. The guarantee excludes only a rollback without any witness, and this dropped a backup when one broker was wiped. It is now discarded only when every other controller has been damaged. |
| Simulator: a reader skips to the highest log start offset | Yes for permanent topics, where a skip is reported as a loss. On the temporary topic it hid a defect, corrupt entries that had expired elsewhere. That is fixed, and the reader no longer skips. |
| Simulator: a controller that ran between two samples is not certainly down | Yes; the earlier premise was false. |
| 8 s sessions in `workloads/rebalances` | No: the workload changed after a failure. The 25 s limit and all safety checks are the same, and the server's bug was fixed first. The 47 s stall with Kafka's default session is real and documented, and is not about the last stable offset. |
| An inquiry in `ProducerFencingTest` | Yes. The assertion is the same, and `KafkaProtocolIT` tests the commit without an inquiry. |
| Raft: the wipe guard compares generations | Yes. It only avoids destroying a majority, and convergence is checked more strictly. |
| Raft: waiting for a leader before the last commit | Yes. The wait is bounded, and convergence is checked before and after it. |
| Raft: the truncation race asserts unconditionally | Stricter in that, but it had dropped the assertion on the whole log at lag 0. That is restored. |
| `NativeFuzzIT` waits for every write's response | Stricter: a write without a response now fails it. |
| `CrashRecoveryIT` expects `DISK_FULL`; `RandomGroupRequestTest` excuses one error fewer; `TransactionalOffsetTest` expects unstable offsets for every consumer | Stricter. |
| `TransactionTest` injects `OVERLOADED` instead of `DISK_FULL`; `OutcomeStorageTest` ignores the log indexes of commits; `KafkaProtocolIT` retries `CONCURRENT_TRANSACTIONS` once | Yes. Each follows a deliberate change of behavior that has tests of its own. |
| `FullDiskTest` expects opening to fail at `max.block.ms`; `GroupCoordinatorTest` waits for the scan of expired offsets | The first follows a fix of the system, within the same 1 s. The second is stricter: it now fails without its fix. |
| `NodeIdentityTest`, race 11, resets B's connections before the links heal | Yes. It enforces the premise that B lags; the assertions and limits are the same. |
| 300 producers instead of 100 in `workloads/rebalances`, with the client's default backoff | Yes. The rate, faults and limits are the same, and 100 serial producers could not offer that rate. |
| `FullDiskBufferTest` no longer expects a failure at the buffer's limit | Yes. The store now refuses log entries instead of halting, which `ShardStoreTest` covers. |
| `AnswerChecker` excuses a commit call only for a producer outage within its 10 s (7404d53) | Stricter. The new interval is a subset of the old one for both `LATE_ANSWER` and `MISSING_ANSWER`, stock producers are unchanged, and two new corruptions cover it. A short pause within the 10 s still excuses any delay. |
| `NodeFaults.waitForNodes` polls each node separately, and ends a fault when the first successful poll was sent (a6dfc35) | Yes. The assertions, the workload and the 2 min timeout are the same, and the old end was wrong. The earlier end makes "a call was pending" easier to meet, but only the report uses it. The checker's outage still ends at each node's reply, and no longer at the slowest one's. Two claims in its journal entry are not exact: a reply is now noticed up to 20 ms later, or after another node's faults are restored; and T14's last figure can also fall, since calls that begin between the two ends no longer count. |

## Release 0.2.0

The commit path was rebuilt after ee0c07c: gateways and votes, deferrals, fast failover, link routing, random producer
ids and compaction. A third model that had written none of it extended the check, read that code and reviewed the changed tests.

### What the check gained

| Promise | Source | How it is tested |
|---|---|---|
| Atomic commits across topics | brief; 4 | Each record goes to one of three topics. |
| Keys and fencing hold across processes | 5, 8 | Two processes with one monotonic clock contend for a tenth of the keys and for two transactional ids. |
| Stock producers get atomicity, order, fencing and their real offsets | Kafka compatibility | Six transactional and two idempotent ones. Their request timeout of 1.5 s makes retries overlap. |
| An HTTP commit answers for its key | HTTP commit | Each key goes to two nodes, or to a node and a native producer. |
| A partition with a quorum keeps committing | 3 | `UNAVAILABLE_PARTITION`: only failures for 10 s. |
| A deferral keeps the order and reports final offsets | 4 | One scenario in 20 stays open for up to 1.3 s after each flush. |
| An end offset covers every earlier commit | Kafka compatibility | `STALE_END_OFFSET`, from a query every 20 ms. |
| Compaction keeps a key's latest record at its offset | compaction | One topic has unique keys, and is compacted continually. |
| A loaded cluster can be upgraded node by node | changelog | `run-faults upgrade`, with the released client. |

`REAL_TIME_ORDER` used to count a commit from the return of its call. That call now waits until a deferred transaction has its
offsets, which would hide the very race. So it counts from the first answer or delivery that any client received.

To show that the check reaches the new code, one 75 s run had two planted bugs: writes passed on old evidence, and the shard ignored its
deferral marks. It reported 102 `REAL_TIME_ORDER`, 3 `STALE_END_OFFSET` and 8,754 `OFFSET_CONFLICT`.

Still not checked here: separate machines, 60 brokers and 40,000/s with this release; killed producers; a majority of full disks;
security; backup and restore; replaced keys and tombstones; and the clients of `docs/integration.md`.

### Runs

All ran on one shared machine, at load averages of up to 180, with 3 controllers and 3 to 6 brokers and no background load. They offered
400 to 800 scenarios a second, and run 24 offered 2,000. **All passed**, and `verdict audit` found no disagreement. Runs 15 and 16 used the earlier recorder.
The last three columns are the longest waits, the last two while the quorums were reachable.

| Run | Commit | Schedule | Records read | Commit call | Resolution | Delivery |
|---|---|---|---|---|---|---|
| 15 | 7156492 | `crashes` | 192,388 | 5.5 s | 2.1 s | 9.5 s |
| 16 | 7156492 | `upgrade` | 257,098 | 2.3 s | 2.3 s | 9.0 s |
| 17 | f6d7ca2 | `partial`, the first 8 faults | 373,555 | 5.2 s | 1.2 s | 9.7 s |
| 18 | f6d7ca2 | `upgrade` | 230,942 | 1.8 s | 1.3 s | 10.3 s |
| 19 | d99fc96 | `crashes`, with 7 losses of the quorum | 290,666 | 9.1 s | 0.7 s | 5.1 s |
| 20 | 43d2e3d | `storm`, without clock skew | 167,589 | 2.5 s | 1.7 s | 5.2 s |
| 21 | f84c773 | `partial` | 554,437 | 1.3 s | 1.2 s | 5.1 s |
| 22 | 4f3e6c2 | five of six nodes upgraded, with wipes of old and new ones, and then returned to ee0c07c | 235,616 | 1.2 s | 0.7 s | 5.1 s |
| 23 | 5c9badd | `crashes` | 263,429 | 9.1 s | 0.8 s | 5.2 s |
| 24 | ef40453 | `storm` | 442,910 | 2.7 s | 1.0 s | 5.2 s |
| 25 | fcfbb00 | `crashes` | 204,518 | 9.1 s | 0.9 s | 5.1 s |
| 26 | fcfbb00 | `upgrade` | 306,907 | 1.0 s | 0.8 s | 5.1 s |
| 27 | fe33c02 | `partial`, and then a wiped rack | 580,211 | 2.2 s | 1.1 s | 5.1 s |

- In runs 17 and 18, every delivery above 5.6 s was among the consumer's first, so it measures that JVM's start.
- The recorder nearly always has one transaction that stays open for its 5 s timeout, on a busy producer. In run 21 the delivery p50, p90 and p99
  were 8 ms, 1.0 s and 4.2 s. A deferral cannot help once that producer has ended a later transaction in the partition, as promise 6 now says.
- At most 132 positions of a run had `UNKNOWN_OFFSET`, and none was wrong.
- A further upgrade, under the released `bench`, replaced the brokers while the old controllers advised relayed commits. No checkout failed.
- The 13 scripts that reproduced faults of ee0c07c all passed at 7156492 or f6d7ca2. At fe33c02, 11 passed again; the oversized
  stock transaction and the limit of transactional ids were not repeated. Two were changed only in their ports; one of those
  still failed on ee0c07c, and the other still logged its injected failure.

### Findings

| | Found by | Defect | State |
|---|---|---|---|
| 9 | reading; a simulator test | A commit waited for its producer's deferred transaction until it was aborted after 8 s. Two such transactions could wait for each other, on a healthy cluster. | fixed in dbe73fa |
| 10 | `PRODUCER_LOST` in run 17; a simulator test | A change of gateway looked like a disconnection. A 400 ms pause of the gateway, or a slow one, aborted a live producer's flushed transaction in 5 to 7 of 12 timings. | fixed in 64b749a |
| 11 | reading; `curl` | One HTTP commit to a missing topic delayed all others on that node by 1 s. | fixed in 6a1efce |
| 12 | reading; a simulator test | **Lost data.** A delayed DeleteRecords with an explicit offset deleted records of a recreated topic. | fixed in 8911c69 |
| 13 | run 25 | In the second before a wiped broker served, 6 valid HTTP commits got `UNKNOWN` with the permanent reason `REJECTED`. By reading, the fix of finding 11 consults metadata that is still empty. | fixed in fe33c02; `PartitionCheckerTest` |
| 14 | a reproduction at fe33c02 | Seconds after one controller's reads stalled, `verdict health` reported an outage of 2 shards, although their leaders had moved and all 50 commits had succeeded. Seen in one of two runs. | [a possible cause](health-diagnosis.md#false-outages) is fixed |

No violation describes findings 10 and 13, because an abort or an `UNKNOWN` breaks no promise. They showed in the report's counts by reason, so read those too.

The reading found no counter-example to the safety of deferrals, their evidence and marks, a successor's deferrals, votes from deposed
leaders or through two gateways, local aborts, or authorization through gateways and tunnels. **The reading and the runs both missed one**,
which was fixed after run 27: a former shard leader did not pass on a deferral mark that it had received (`DeferralMarkerTest`).

Mistakes in the check: the script first ignored a fault that could not be injected, so run 17 lacked its throttle and run 20 its clock skew. It now
fails. In run 23, HTTP records had no key, so the compacted topic refused most HTTP commits.

### Changed tests

Every test, checker and workload of ee0c07c that changed up to fcfbb00 was compared. Those not listed are as strict, or stricter.

| Change | As strict as before? |
|---|---|
| `SafetyMonitor` did not see answers inside gateway and tunnel messages | No. It decodes them now; the reviewer wrote that change. |
| `CongestionTest` lost its refusal of `beginTransaction`; `CommitRelayTest` was deleted, although an upgrade still relays commits | No. Both have replacements now. |
| `workloads/handover` had two handovers instead of three | No. It is restored. |
| `TimeLimits` reads the product's constants, and checks 2.4 s instead of 5 s | Stricter, now that a test pins the values. |
| `FailoverTest` lets a pause of 0.7 to 1.7 s move leaderships | No, by design. It now asserts at every millisecond that the broker stays alive, and that only its leaderships move, once. |
| `FaultProfilesIT` expects readers to pass a live producer's transaction | Its limits for killed and paused producers can now be met by a deferral alone. The released assertions are restored, on a cluster without deferrals. |
| `ShardRecoveryTest` expects an error instead of `FENCED`; `OpenTransactionTest` lets a live transaction survive restarts; `KafkaClientsIT` expects the log end with `read_uncommitted` | Yes. Each follows a deliberate change. |
| `NodeIdentityTest` disables routing; `ClusterClientTest` drops votes; `LogIndexTest` retains 20 KiB; two client tests flush first | Yes. Each restores its premise, with the same assertions. |
| `workloads/checkout` polls every 1 ms instead of 5 ms | It lowers the latency, so both sides of a comparison need it. |
| New tests that changed later: simulated Kafka clients avoid the broker that has just failed; `DegradedNodesIT` restarts its broker first | Yes. The limits and assertions are the same. |
| The new `PartitionLeadershipTest` no longer asserts a measured round trip of 2,600 ms | No, but it asserts the demotion for 30 s instead of 10 s. |

`docs/guarantees.md` promises less in five places: a restore or recovery may lose outcomes and keys, and says so; compaction and DeleteRecords remove
records; timeouts do not run while all of a partition's replicas are down; the round trip that causes refusals includes the gateway; and
the limits of 2 s and 2.4 s assume the default timing.

Compared with the design, none of the five weakens a promise. The first two need an operator's command or a topic's setting. Promise 6 has always
counted from the return of the quorums, and what remains of a timeout is at most the timeout. The fourth refuses more, not less, and the design's
2 s is a default. A rollback of all nodes to plain copies, after which a lost commit resolves as `ABORTED`, is the design's rollback without a witness.

## Repetition at e111bc6

Another model that had written none of the code repeated the check. Since run 27 there were a generated codec, shared replication connections,
the copy of a store's files, aborts of blockers, gateway relays, a resend budget and protocol V1. Later commits were not checked.

Three additions to the check were used in these runs, and are not in this commit:

- Every second producer had `max.leader.connections=0`. On these small clusters a busy producer otherwise writes directly, and bypasses gateways and relays.
- In runs 35 to 37, six librdkafka 2.14 producers committed and aborted too. A consumer then checked their 18,253 transactions for atomicity, outcome and order, and found no violation.
- Run 34 measured each outage by the controllers' listeners, as `run-faults` now does. The others started it when `fault inject` returned, which took up to 9 s on a busy machine, so
  run 28 checked only 7 refusals and run 29 only 39, against 17,507. They also counted the limit of resolutions from when the cluster was healthy, which is lenient.

Runs 28 to 34 each had one 8-vCPU machine, with 3 controllers and 3 to 9 brokers. Runs 35 to 37 had 5 controllers, 6 broker machines and a client machine, with
a background load of 2,000 checkouts/s. All but run 32 had stock and HTTP producers. The last three columns are the longest waits.

| Run | Faults | Records read | Result | Commit call | Resolution | Delivery |
|---|---|---|---|---|---|---|
| 28 | `crashes` | 349,741 | passed | 9.1 s | 0.8 s | 9.7 s |
| 29 | `crashes` | 540,377 | passed | 9.1 s | 0.9 s | 7.2 s |
| 30 | `partial` | 818,788 | passed | 5.2 s | 1.3 s | 8.2 s |
| 31 | `storm` | 312,000 | passed | 4.2 s | 1.0 s | 8.1 s |
| 32 | `upgrade` from ee0c07c, with three wiped controllers | 318,778 | passed | 0.9 s | 0.7 s | 5.1 s |
| 33 | `partial`, with relays | 449,779 | passed | 6.5 s | 1.3 s | 5.1 s |
| 34 | `crashes`, with relays | 223,847 | **641 `LATE_RESOLUTION`: finding 15** | 9.1 s | **10.9 s** | 7.9 s |
| 35 | 6 brokers; three real power losses of all nodes and one of a controller; a wiped controller and broker; a paused rack | 421,969 | passed | 9.1 s | 3.6 s | 6.4 s |
| 36 | 60 brokers under `workloads/failures` | 225,935 | passed | 6.8 s | 1.4 s | 6.5 s |
| 37 | 18 brokers with relays; **no fault**, because the planned power losses were not issued in time | 370,659 | passed | 3.7 s | 0.9 s | 5.1 s |

`verdict audit` found no disagreement after any run that passed. The background load's own check passed in runs 36 and 37. In run 35, whose
outages it was not told of, it reported only 22 stalled readers; its examples span the first outage, of 24 s.

### 15. Resolutions were late while the controllers started on a saturated machine (open)

Twelve nodes restarted at once on 8 vCPUs, beside the recorder. In the first outage, a controller majority accepted TCP connections 17.6 s after the kill, but
served only 7.0 s later, because a node binds its port before it has started. The shards had leaders 2.4 s after that. So the slowest answer took
10.9 s if "reachable" means that the port accepts connections, and about 3.9 s if it means that the nodes serve. No answer was wrong.

In that run, a controller took 2.5 to 2.9 s from its first log line until it served while the brokers kept running, and 6 to 10 s when all nodes started together.
Whether the compiler threads' lower priority lengthens such a start was not measured. The run was not repeated.

### Soak

`scripts/run-soak 5+6` ran for 23 minutes at 1,200 checkouts/s, with 180 partitions on one 8-vCPU machine. 1,638,100 checkouts committed, none failed, and the history
check passed. On the nodes that were never killed, from the middle third to the last, the live heap changed by −20% to +4% and resident memory by at most +4%. The
controllers' descriptors grew by 15% and their disk use by 12%. Descriptors fell in the last window and disk use still rose by 5%. Keys expire only after
16 minutes, so the run is too short to show that both are flat.

A first attempt, with the manual's `3+4` at 3,000/s and 2,000 partitions, was stopped after 8 minutes. The machine was saturated and a restart took about 10 s, so
the faults overlapped, and over 19,000 checkouts failed. Its history was not checked.
