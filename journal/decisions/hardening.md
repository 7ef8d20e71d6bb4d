# Audit, log positions, full disks and a review of the coordinator

## The audit

The client reads each replica's writes and markers in pages of 512 KiB, and asks the shards about
them in batches of 1,024. Between pages it keeps only the writes without a marker.

| Choice | Alternative | Reason |
|---|---|---|
| Read from partitions, look up in the shards | merge with the state log's entries | the state log retains minutes, and outcomes are permanent |
| Every replica | leaders only | a wrong follower is the next wrong leader |
| A batch message | `txn status` per marker | a status reads its log index from the store, on the worker that key lookups need |

A commit record does not list its participants, so a partition that has lost a whole transaction
cannot be noticed. Listing them would add about 7 bytes to each commit record, and help only while
the log retains it.

## The log index of a commit

Commits compress to runs, so only an epoch's first 64 kept their index. Options:

| Option | Why not |
|---|---|
| Store each page's first and last index, and scan the log between them | a page of the checkout workload spans about 20 MB of log; a slow producer's spans all of it |
| Keep an index per commit in the open page | about 1.3 KB per producer in every snapshot |
| **Blocks of 32 indexes, in tables that are dropped with the log** | chosen: one store write per 32 commits, and nothing permanent |

These sizes are estimates. A rebuilt replica copies no such table, because it replays the same log.

## Full disks

| Bug | Cause | Fix |
|---|---|---|
| Commits retried for 10 s and ended `UNKNOWN`. | `DISK_FULL` also meant "this leader is full and about to be replaced", so clients had to retry it. | It now means that no majority has space, and is final. Announcements carry it, so a producer refuses before it writes; otherwise each refusal would log an abort into the reserve. |
| Controllers that were full of keys never freed any. | A full leader logged no time, so no key expired. | It logs the time, about 30 bytes every 2 s. |
| A background flush without space halted the controller. | RocksDB then refuses all writes. | See below. |

Refusing to open a producer at once on a full disk was a mistake, which seed 450 found: the disk may
have had space for a moment already. Opening retries until `max.block.ms`, and then names the cause.

"A full broker keeps its leaderships" was on the list of defects, and was not true any more:
`FullDiskTest` shows them move within 2 s.

RocksDB was tested on a 400 MB tmpfs that was filled six times, under three stores that each took
about 7,000 writes a second with concurrent flushes:

| Attempt | Result |
|---|---|
| One table and one fill, with automatic recovery | resumed within 5 s, which suggested that the earlier finding in `bugs/tests/bugs-found-by-fault-tests.md` was wrong |
| Buffer refused writes on the heap, and wait for automatic recovery | one store repeated its old error for 30 s, until the buffer overflowed. The earlier finding was right |
| Also reopen, copying the write buffers; with atomic flush | two stores hung for good in `write` and `flush` |
| **Reopen, with automatic recovery and atomic flush off** | 12 reopenings, the longest write took 974 ms, and all 1.4 million entries were there after a restart |

The last step changed two things, so which of them caused the hang is unknown. This test needs a
mount, so it is not in the suite; `FullDiskBufferTest` covers the buffer only.

The buffer at first halted the node at 250,000 records, which resolutions can reach, since a full disk
does not refuse them. Its records now count as the store's backlog, at which a follower refuses
entries. Blocking the store's worker was simpler, but would also have blocked lookups of outcomes.

## Bugs found by reading the coordinator

Each but the last had a failing test first. The second test stopped at the fenced commit, so the
blocked imports were found by reading only.

| Bug | Cause | Fix |
|---|---|---|
| After `verdict recover`, a shard issued producer ids and epochs a second time. Old handles then named new transactions. | The counters were in the lost entries. | The first leader logs `RecoverShard`, which skips 16 million ids and retires the old ones. |
| After `verdict recover`, a fenced producer could commit again, and a shard that had lost imports could never import another epoch, so no producer could open. | Epoch changes are numbered, and each side assumed that the other never goes back. | A recovery closes all epochs and skips 2³² numbers. A shard that sees a gap closes the sender's epochs and continues after it. |
| After `verdict recover`, a transaction of a lost epoch held back readers for good. | A partition is told decisions only, and an unknown epoch has none. | Its request to abort is answered with an abort. |
| `NOT_FOUND` claimed a retention that had been raised after the key expired. | It reported the leader's setting. | It reports at most the age of the key horizon. |
| A controller without its RocksDB manifest halted at every start. | RocksDB reports that as an I/O error, not as corruption. | A missing file counts as corruption, so the node rejoins. |
| A node whose logs were deleted, but not its `identity` file, served with empty logs as the same voter until a witness answered. | Empty storage looked like a new one. | A recorded run without a checkpoint makes the directory suspect. |
| A retransmitted write often had no offset in the commit result. | A partition remembers one offset per producer. | It also uses the offset of the open transaction, if that has one batch. |

The request to log `RecoverShard` was at first a flag in the survivors' memory, and a power loss just
after the new membership committed let a fenced producer commit again. The leader now appends the
record before that membership, so no log holds one without the other.

## A rebuilt replica kept its copy for a second retention time

On separate machines a rebuilt broker held 4.2 GB where its peers held 1.5 to 1.9 GB, with 90 s of
retention. A segment ages from when its replica stored it, so a rebuild could fill a disk that was
half full.

| Option | Why not |
|---|---|
| Expire by record timestamps | a wrong clock or producer would delete records |
| Send ages with entries, or the leader's base index | needs a new message, and does not help once the rebuilt replica leads |
| **Ask the peers for their base index when the timestamps look expired** | chosen: timestamps only trigger the query, and `FetchSnapshot` already answers it |

Only whole segments expire, and a copy has segments of up to 128 MiB, so each partition may still
keep that much more. Test: `rebuiltReplicaDeletesItsCopyWhenTheOthersDo`.

## A broker ran out of heap while it started

It happened once, with a 1,536 MiB heap, after every node had been killed under a retry backlog. The
data directory was not kept, so the cause comes from reading. The WAL can reach three times the
checkpoint trigger, so a checkpoint began during the startup check, before any replica was open. It
stored every replayed entry as unapplied, and held them while applying made a second copy in the
cache's pages. Checkpoints now start when the node serves. Test:
`startingNodeDoesNotCheckpointEntriesThatItHasYetToApply`.

A broker that was started on 551 MiB of WAL files wrote a checkpoint of 441 MiB before the change, and
of 5 MiB after it. Neither version ran out of heap, even with 1,152 MiB, so the failure itself is not
reproduced. The failed broker had restarted shortly before, and may have loaded such a checkpoint and
a second long WAL together, which the change also prevents.

## Controllers that stop together

Each handed its groups to its best follower, which could be the other one, until the 3 s limit. A
stopping node now never campaigns. Named as a successor, it tells the other voters that there is none,
so they elect at once. Reporting the shutdown in heartbeats was the alternative, but a heartbeat is up
to 190 ms late, and the handover starts after 50 ms.

## Unregistered brokers stayed witnesses

A node never removed an address from its `witnesses` file. Every start queried each broker that had
ever existed, and waited the full second if one of those hosts was gone. A node now removes an address
when it sees that broker leave the metadata (`stopsQueryingAnUnregisteredBrokerAtStart`). Removing
every address that the metadata lacks would also cover a node that was down at the time, but stale
metadata could then discard a live witness.

## Catching up by snapshot under load

3 controllers and 3 brokers took 2,000 checkouts a second with 4 KiB orders, on 60 partitions with 20 s
of retention. One controller and one broker were away for longer, and then installed 65 snapshots and
about 200 MB of entries. Nodes and load shared 12 cores with other jobs. Each row is one run.

| Absence | Load average | p99 per second before the return | After it | Failed checkouts |
|---|---|---|---|---|
| killed for 45 s | 16 to 27 | 19 to 54 ms | 55 to 203 ms for 12 s, then 19 to 34 ms | 0 |
| paused for 40 s | 44 | 117 to 179 ms | 528 and 877 ms, 223 to 334 ms for 6 s, then as before | 0 |

Neither run separates the copy from the returning node's compilation or from the other jobs.

The second experiment did. 3 controllers and 6 brokers on 15 cores took 10,000 keyed checkouts a second
with 4 KiB orders, on 300 partitions with 25 s of retention; the load had 4 other cores. A node was
killed, wiped, and restarted 7 s later on 3 cores of its own. A tmpfs stood in for its own disk. A
broker installed 150 snapshots. The figures are the median of each second's p99, from two runs at
5cdecbc and 1d75691, both with clean histories and no failed checkout. Other jobs used the remaining cores.

| Returning node | Stored | Time | p99 while absent | p99 during the copy | Worst second |
|---|---|---|---|---|---|
| broker | 1,201 MiB | 10 s | 72 ms | 80 ms | 105 ms |
| broker | 1,147 MiB | 8 s | 67 ms | 58 ms | 92 ms |
| broker | 1,009 MiB | 8 s | 47 ms | 81 ms | 125 ms |
| broker | 1,045 MiB | 8 s | 49 ms | 61 ms | 83 ms |
| broker | 1,123 MiB | 9 s | 80 ms | 93 ms | 389 ms |
| broker, on the others' disk | 1,140 MiB | 10 s | 36 ms | 60 ms | 72 ms |
| controller | 100 MiB | 6 s | 33 ms | 37 ms | 92 ms |

So a copy raises p99 by a factor of 0.9 to 1.7, with a median of 1.2, and not 4 to 5. Single seconds
of 180 to 270 ms also occurred without a copy or a kill. The throttle was left alone: a lower rate
lengthens the time with two replicas, and was not measured.

One partition of 412 MiB was then reassigned on the idle cluster. Its new replica grew by 323 MiB in
5.2 s, or 62 MiB/s, against the limit of 64. `catchesUpFromDiskAtTheConfiguredRate` checks that in
simulated time.

## Decisions

**Refusal time.** Refusals started after 2.24 to 2.51 s, because the client checked its 2.4 s of
evidence on a 100 ms timer. Admission now compares with the expiry time itself. A shorter period
would refuse work during an ordinary election.

**Delayed announcements** postponed refusals by their delay, which was a stated limit until clients
polled for [quorum evidence](quorum-evidence.md).

**No deadlines in requests,** although the design has them. The client resends what is pending, so a
request that it no longer waits for is useful all the same: a late write opens a transaction that
must be aborted either way, and a late commit or abort decides it. Dropping a commit would save one
record and later cost an abort record. A relative deadline also cannot see time spent in socket
buffers, and an absolute one depends on wall clocks. Queues are bounded by count. Admin requests,
which have effects of their own, do carry a timeout.

**The transaction size limit** is enforced by brokers per partition, and in total only by the client.
No server holds a whole transaction, so the total protects nothing that could be exhausted.

**A snapshot download restarts** when its source does. The copy is merged into the store, so a restart
costs time and no space, and the other replicas keep serving. Resuming would need the new source to
prove that its store covers the old cursor's prefix. A rolling restart waits for `verdict health`,
which fails while a replica is being rebuilt, so only crashes repeat a download.
