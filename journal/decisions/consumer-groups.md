# Consumer groups

## Problem

Downstream services are stock consumers in groups, and some commit offsets inside transactions.
Group membership is not this product's idea, and Kafka's implementation of it is 11,000 lines. It
must not cost the checkout anything, on a machine that runs 65 JVMs.

## What to embed

| Option | Threads | Jars | Verdict's simulator | |
|---|---|---|---|---|
| Write our own | 0 | 0 | yes | both protocols, static members, migration and assignors to get right |
| `GroupCoordinatorService` | 6 or more per broker | 19 | no | the plan |
| `GroupCoordinatorShard` | 1, which only loads classes | 9 | yes, but member ids are random | chosen |

The service was the plan until its host interface was read against ours. `PartitionWriter.append`
is synchronous and runs on the service's threads, while a partition is confined to its event loop,
so every append would have been a blocking hand-off. It writes its own marker batches and keys
transactions on (producer id, 16-bit epoch). It takes Kafka's concrete `MetadataImage`.

One layer down, `GroupCoordinatorShard` is a state machine without I/O: an operation returns records
and a response, and timers, time and metadata are interfaces. `PartitionCoordinator` runs it on the
partition's loop. The price is the request validation that the service does, about 60 lines, and an
internal API whose version is pinned. The gain beyond threads: the races below are simulator tests
that run in seconds. A broker that has coordinated no group has loaded none of the library's classes
(240 otherwise).

Kafka's runtime rolls the state back when an append fails. Ours refuses an operation before it runs
if the log would refuse it, and otherwise closes and reloads, so there is no rollback path to test.

## Keeping the log bounded

There is no compactor. Every replica keeps the latest record of each key in its partition state, so
it is in every snapshot, and ordinary size retention deletes the segments. A new leader loads from
memory. The state is limited to 32 MiB per partition, because every checkpoint may copy it.

## A delayed TxnOffsetCommit

T1 commits offset 10, T2 commits 20, and a copy of T1's request arrives. The partition would reopen
T1, inquire, hear "committed", and move the offset back to 10. The request has no sequence number.

| Option | Why not |
|---|---|
| Keep each producer's last transaction in the partition | native transactions end out of order, and the state needs its own eviction protocol |
| Order by Kafka's correlation id | some clients count it per connection |
| Ask the shard with `GetTransactionStatus` | its response has no request id, so a delayed "open" could answer a later question |
| Ask the shard with a request id, once per transaction | chosen; one round trip to a confirmed leader, off the checkout's path |

Asking is not enough. If T1 is committed but still pending in the partition, nothing is asked, and
its copy would be appended after T2's record and win. So a pending transaction never writes the same
offset twice. A test that withholds the outcomes covers this.

## Native offsets

They are buffered and written with the commit, in parallel with the records. So there is one request
per transaction and group, nothing to order, and the generation is checked as late as possible.
Concurrent transactions add a hazard that Kafka does not have: T1 (offset 10) aborts, T2 (offset 20)
commits, and T1's input is lost. The client aborts T2 instead.

## A group that never finished its rebalance

The first run of `workloads/rebalances` failed its history check: one of two classic groups delivered
nothing from second 42 to the end, 140 s later, and 18,963 transactions were reported lost. The
group had six members, of which three had left. Kafka's state machine stores a departure only when
the rebalance completes, and restarts every session when it loads. Each change of coordinator
therefore revived the last stable generation for another 45 s, and the failures profile, with the
return of leadership after each failure, changes coordinators more often than that.

Rewriting the stored group without the member would not have covered a `LeaveGroup` that was lost,
nor KIP-848. `SessionTracker` instead appends the remaining time of silent and ended sessions, at
most once per second and only when there are any, and the next coordinator continues from there.

The other group of that run stalled for 47 s, which is one session timeout after a lost
`LeaveGroup`. No broker can shorten that, and the checker allows a reader 25 s, so the workload now
sets `session.timeout.ms` to 8 s.

Afterwards, with 3 controllers, 4 brokers and 120 s each, on a machine that was busy with other work:

| Producers | Groups | Rejoins | Transactions | History check | Longest checkout |
|---|---|---|---|---|---|
| stock, 200/s | classic, 8 s sessions | 25 | 26,609 | passed | 14.6 s |
| stock, 200/s | KIP-848 | 27 | 26,609 | passed | 12.5 s |
| native, 1,000/s | classic, 8 s sessions | 29 | 133,247 | passed | 11.1 s |

Three runs before these are void: the shell that started them exited while a node was paused, the
node shut down, and later faults then left partitions without a quorum. One of them had classic
groups with 45 s sessions; it lost nothing, but a reader waited for 84 s.

### Stock producers that fell behind

Once each EndTxn was repeated, the workload's 100 stock producers reached 158 of 199 arrivals a second, and 790
checkouts expired in their queues. That is arithmetic. A transaction has six round trips of 50 ms on average, waits
for the slowest of three writes and for fsync stalls, and stops whenever a broker is paused. A closed loop of 100
producers reached 159/s with a median commit of 499 ms. The workload now has 300 producers for the same rate, and they
keep the client's default backoff.

| Groups | Seed | Arrivals/s | Commits/s | Committed | Rejoins | Aborted without a quorum | History check |
|---|---|---|---|---|---|---|---|
| classic | 1 | 199 | 201 | 26,557 | 26 | 15 | passed |
| classic | 2 | 202 | 201 | 26,377 | 26 | 580 | passed |
| KIP-848 | 3 | 200 | 199 | 26,646 | 21 | 84 | passed |
| KIP-848 | 4 | 199 | 199 | 26,428 | 22 | 195 | passed |

These five clusters of 3 controllers and 4 brokers shared one machine, so a killed node needed up to 21 s to serve again.
Each burst of aborts followed a fault that came within 10 s of a kill and so took a second replica. None of those had committed.
With three clusters on the machine, at `990466e`, no faults overlapped and no checkout failed:

| Groups | Seed | Arrivals/s | Commits/s | Committed | Rejoins | Longest checkout | History check |
|---|---|---|---|---|---|---|---|
| classic | 11 | 201 | 199 | 26,802 | 27 | 13.0 s | passed |
| KIP-848 | 12 | 203 | 201 | 27,067 | 24 | 8.5 s | passed |
| KIP-848 | 13 | 203 | 201 | 27,070 | 22 | 7.5 s | passed |

## Failures

- Every KIP-848 join failed with `UNKNOWN_SERVER_ERROR`: the library sorts the list of racks that
  the host returns, and ours was immutable. The simulator tests had used only classic groups.
- kafkajs never reached a lag of zero on a log that ends with aborted records. The guess was the
  control batch that covers the gap; its source shows that it commits after a batch without messages
  only if `autoCommitThreshold` or `autoCommitInterval` is set.
- `bench` considered a group drained when each member had read its own assignment, which is empty
  during a rebalance. It now waits for the group's committed offsets.
- Random requests found two exceptions inside the library, which Kafka too answers with
  `UNKNOWN_SERVER_ERROR`. One can reach a correct client: a KIP-848 member joins a classic group
  that has never completed a rebalance. It now gets
  `COORDINATOR_LOAD_IN_PROGRESS` while the classic group collects its members, and retries.
- kafkajs and `read_uncommitted` librdkafka do not ask for stable offsets, so after a rebalance they
  could get the offset before a committed transaction and repeat its input. Treating every request
  as stable would starve lag monitors on a busy group, which nearly always has a pending
  transaction. Such a request instead waits for the transactions that were pending when it arrived.
- A JoinGroup without a member id leaves a pending member in memory for up to 30 minutes, and writes
  no record, so no limit covered a client that repeated it. `JoinBudget` now does.
- A new coordinator took its time from the wall clock. One whose clock was ahead by the retention
  period deleted the offsets of idle groups, which would then read their topics again. Its time now
  continues from the latest stored timestamp.
