# An own Raft rather than a library

## Problem

A broker hosts up to thousands of groups, and the stand-in runs 65 nodes on one disk that does about
28,000 fsyncs/s. That needs three things at once: one WAL and one fsync for all groups, partition
leaders that the metadata log appoints, and code that runs in the deterministic simulator. A 300 ms
fsync stall must also block neither heartbeats nor commits.

## Options

The libraries were judged from their sources; none was benchmarked.

| Library | Shared WAL | Appointed leader | Deterministic simulation |
|---|---|---|---|
| Apache Ratis | no: a log, threads and an 8 MB buffer per group | no | no: own threads and clock |
| SOFAJRaft | pluggable, with four queues and their threads per group | no | no: own threads and clock |
| MicroRaft | possible, but the flush blocks the group's executor | no | possible |
| Aeron Cluster | no: one log per module | static, for tests | partly |
| kafka-raft | no: one log per client, and the flush blocks | no | yes |

MicroRaft came closest. It would have needed an asynchronous store, appointment, and heartbeats per
connection, which is most of the protocol.

## Decisions

- **One replication path.** `Election` and `Takeover` only decide who leads. `Leader`, `Replicator`
  and `Follower` are the same for all three kinds of log.
- **Syncs are events.** A completion carries the log's truncation count from when it was requested,
  and is ignored if that has changed. Otherwise a sync of entries that were since replaced would
  acknowledge their replacements.
- **No timer per partition.** A replica is polled every 100 ms only while it has unfinished work.
  Lazy entries and the commit index are sent when two consecutive polls find them unsent. 2,100 idle
  groups on three nodes send no group message; each connection carries five heartbeats per second.
- **A closed connection starts a pre-vote.** The first plan was to confirm the leader's death with a
  refused reconnect. That is unnecessary: a pre-vote succeeds only if a majority has lost the leader
  too, so one reset connection causes no election. The cost is one needless election if all of a
  live leader's connections are reset together.
- **A leader that steps down says so.** `Resign` has the same effect as a closed connection. The
  fault hook uses it too, with no successor and no catch-up, so a deposed leader models a crash that
  is detected at once. A pause models one that is not.
- **Snapshots are pulled.** The receiver asks for each chunk, which gives backpressure, lets a
  download outlive a leader change, and serves an appointee with the same code.
- **A full disk refuses appends, with an exception.** If full followers refused everything, markers
  and aborts could not commit, and retention could never free the space. So once a leader itself
  refuses new work with `DISK_FULL`, its followers accept what it still appends.

## Failover

Time from the fault until another node has committed an entry of its term, on five nodes. Simulated
syncs take 0.1 to 2 ms.

| Fault | Simulated runs | Median | Maximum | Real processes, idle, one run, until elected |
|---|---|---|---|---|
| Kill | 100 | 34 ms | 36 ms | 161 ms |
| Pause | 99 | 864 ms | 927 ms | 776 and 810 ms (two groups) |
| Deposed during the storm profile | 1,000 | 188 ms | 537 ms | |
| Leader receives nothing | 1 | 1,873 ms | | |
| Leader's disk stays stalled (commits continue) | 1 | 3,043 ms | | |

Five simulated minutes of the storm profile cause no election, and no leader loses its quorum.

## Can the tests fail?

The randomized test passed its first 200 seeds at the first attempt, which proved little. So 19 bugs
were planted, one at a time, against the race and replication tests and 200 seeds.

| Caught by | Planted bugs |
|---|---|
| Both | acknowledge before the sync; reuse a term after a restart; no generation; fence by the committed membership; no adoption; install a snapshot before the external state is flushed |
| Random faults only | count the leader's unsynced log; vote twice; vote without comparing logs; count a learner; commit past the matching prefix; keep the match index of a replaced identity; overlapping membership changes |
| Scripted races only | accept a sync from before a truncation; commit an earlier term by counting; answer a fence before the sync; confirm leadership with an old response |
| Neither, at first | keep a truncated membership; replace a log that already contains the snapshot |

The last two now have scripted tests that catch them. Random faults missed six of the 19, so they do
not replace scripted races. Planting also exposed a scripted test whose assertion was skipped
when its wait condition already held.

10,000 seeds then passed (2,000 each from 100000, 200000, 300000, 400000 and 500000), each with 60
simulated seconds of faults. They use an in-memory log store, not the WAL.

## Known limits

- A corrupt snapshot at the head of the leader's oldest segment is not repaired. A follower that
  needs it waits until retention deletes that segment or another node leads.
- A download restarts from the beginning if its source restarts.
- Nothing forces a new membership on a group that has lost a majority of its disks.
