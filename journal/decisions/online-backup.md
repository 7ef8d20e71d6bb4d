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
