# Online backup and the standby

A backup needed every node stopped, and nothing copied outcomes or keys to another region. `docs/backup.md` describes the result.

## The cut

An earlier probe replayed 35,115 simulated cuts: reading the partitions first was wrong 25,289 times, the shards first 1,096 times, a filtered tail without
a wait for deferred commits 106 times, and the present rule never. Four things differ from that probe.

- **Each cut collects its own lower indexes.** The probe used the previous cut's upper ones. For a single `create`, that would have dropped all group offsets since the last backup.
- **A controller takes the whole cut.** A remote or paused archiver then cannot lengthen a hold, and needs no view of the metadata.
- **The hold is in `LeaderLog`, not in `CommitQueue`.** Aborts, key closures and epoch changes must stop too, and all pass through there.
- **A hold with a timeout of 0 comes first.** It measures the round trip, and keeps four shards from being held while the fifth has no leader.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Retention overtakes the archiver | copy that group again | pinning the log: a slow archiver would fill a disk |
| A shard's base | the record scan that a lagging replica uses | RocksDB's files: they differ by replica, and the simulator has none. The scan costs more CPU |
| Expiry | a second full copy, then delete the first chain | deleting objects: they mix partitions, so one partition without retention would keep all |
| The cluster is restored or recovered | the archiver exits | a new chain at the same URL: a trial restore would compete with the original, and expire its points |
| Building a directory | through `NodeStorage`, like a follower | writing segments directly: it halves the writes, but needs a second writer of the format, and its own crash recovery |
| A standby's tail | it stays one restore point behind | keeping the entries between the two indexes on the heap, which a crash loses |
| The fence | a metadata flag, and a seal in each shard's log | the flag alone: a new shard leader may have older metadata. A partition's leader cannot, since its appointment follows the flag |
| Lifting a fence | impossible | a command for it would race with a paused promotion, and leave two primaries |
| Permission | `read` and `alter` on the cluster | `read` alone: auditors have it, and would gain every record and verifier |

## The gaps of the first version

| Problem | Chosen | Rejected, and why |
|---|---|---|
| A promotion fenced the primary for a standby that was stopped or behind | a probe in the store, which a node answers after it has applied the earlier points | a heartbeat object per node: it needs a clock, a write every few seconds, and deletions |
| `BACKUP_OVERDUE` ended with a restart of the controllers | a file on each controller, written every 10 s, and `verdict backup forget` | a metadata entry: every node and client would get a change every 10 s |
| Each restored node read almost every object, so the total grew with the square of the cluster's size | one checksummed section per group, and range reads that span gaps of up to 64 KiB | one object per partition: 2,000 writes per second |
| A shard whose log had overtaken the archiver was copied again in full | the scan of a lagging replica, which omits earlier keys and ended tables. The manifest names the earlier copy | a scan since the chain's first snapshot: it needs no earlier entries, but repeats days of keys |
| The first copy had no rate limit | a limit per node, from which each group's growth since the previous cut is exempt | one limit for all reads: below the write rate, the copy would never end |
| `create` and `promote` competed with a running archiver for each manifest number, and a slower one lost every time | they accept that archiver's point, if its cut is later than their start | stopping the archiver first: one more step in the runbook |
| The store fails after the fence | retries for 30 s, and a message that names the fence | lifting the fence, as above. It remains a known issue |

The time of a restore was linear in the chain's length already: it reads each manifest once for the metadata and once for the entries.
The importer wrote scanned keys without submitting the queued writes of earlier entries, which could then have overwritten them. That was found by reading, and no test has shown it.

## What failed

- A page of keys first carried its replica's applied index, as the earliest cut that may use it. A rebuilt replica's store is ahead of that index. Now a round that reads keys is no restore point.
- A restore waited forever for its last checkpoint if the running one had started before the last entries and captured them. `BackupCutTest` found it.
- An archiver that started with a new cluster took "cluster version 1" for final, in 3 of about 30 seeds.

## Measurements

Three controllers, three brokers, the load and the archiver shared three cores of a busy machine. These runs show correctness and no large cost; none reached 40,000 checkouts per second.

| 1,000 checkouts/s, 12 s each, alternating | Checkout p99, ms | Server CPU, µs each |
|---|---|---|
| archiver paused | 57.7, 36.7, 37.6 | 1,360, 1,326, 1,308 |
| one restore point per second | 37.9, 42.2, 30.7 | 1,406, 1,387, 1,316 |

- **Restore.** The independent recorder ran for 80 s while four nodes and the archiver were killed. After it ended, all disks were deleted and restored from 108 MB, in 2.4 to 2.9 s per node. Its check and the audit passed.
- **Planned promotion.** The recorder ran through it, with a new chain every 26 s, after two nodes and two followers had been killed. The command took 7.9 s, and the followers ended 2.3 s later. Starting the six nodes took 21 s.
  The check passed, with 108,106 records for each of three readers.
- **The backlog's rate.** A first copy of 24.5 MB from three brokers took 1.8 s without a limit, and 10.1 s at 1 MB/s per node.
- **Planned promotion beside a running archiver**, at 300 checkouts/s and ten cuts per second, with one controller. The command lost one manifest number to the archiver, and took 4.6 s. Commits paused for 13 s,
  until the standby ran at the primary's addresses. No checkout failed, and the history check passed.
- **Drill on MinIO**, with three controllers. A retention of 17 s deleted the first chain under load. `BACKUP_OVERDUE` appeared although all controllers were killed after the archiver. A promotion with two paused
  controllers in the standby was refused, and the primary still committed. After an unplanned promotion the running primary committed one more key, until its archiver returned and fenced it. The standby answered that key with `OUTCOME_LOST`.

### At 40,000 checkouts per second

`docs/backup.md` has the figures. The recovery point and the promotion meet their targets.
With the archive on the nodes' disk, the p99 was 224, 271 and 304 ms, against 172, 118 and 62 ms without a backup. The whole difference is in the last 12 s of each run, where the p99 also rises without a backup.
In the 16 s before, the worst second's p99 was 83, 84 and 64 ms with a backup, and 90, 98 and 52 ms without. That machine's disk sustains 320 to 600 MB/s after a burst, the nodes write about 400 MB/s, and the archive adds about 50.
