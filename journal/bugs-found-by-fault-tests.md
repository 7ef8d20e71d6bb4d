# Bugs found by fault tests on real processes

The simulator has its own list. These needed real files, RocksDB or a real file system. None gave a
wrong answer; each left a node or the cluster unable to recover by itself.

| Bug | Found by | Cause | Fix |
|---|---|---|---|
| A controller with a damaged RocksDB table halted at every start. | Reading the error path while writing `DiskRecoveryIT` | A corrupt store was an ordinary `IOException`, and nothing recorded it. | `CorruptStoreException` marks the directory as suspect before the halt, so the next start rejoins as a new member. |
| A damaged snapshot at the head of a segment was never repaired. | A known gap | Replicas start segments at different indexes, so no other replica has those bytes. | The head is stored twice, with the index slots in between, and a read repairs either copy. |
| A node could not start on a completely full disk. | A known gap | Each start writes a new identity file. | A 4 MiB `reserve` file is deleted when a start needs the space. |
| One full controller refused every commit of the shards that it led. | Reading `Leader.getAppendError` while writing `CrashRecoveryIT` | Only a stalled disk started a handover. | A full disk does too. |
| With every controller full, leadership moved back and forth ten times a second. | A 3 GB tmpfs, filled under load | Caused by the previous fix: a new leader's links report free space until their first heartbeat. | A leader waits one election timeout before such a handover. |
| A checkpoint on a full disk made RocksDB fail. | The same tmpfs | The flush ran out of space. | A flush waits for 128 MiB of free space. |

## Wrong guesses

- **"RocksDB resumes by itself after ENOSPC."** The first fix retried the operation. After space
  had returned, RocksDB logged `Cannot clear hard error` and repeated the old error every 5 s, so two
  of three controllers stayed blocked and the cluster committed nothing. Reopening the store would
  lose its write buffers, since its own WAL is off. So the flush now waits beforehand, and an ENOSPC
  from a background flush or compaction halts the node; the restart replays the state log. The
  injected `disk-full` could not show this, because it does not reach RocksDB's files.
- **Rebuilding a replica with a damaged head** was rejected: it discards acknowledged entries, and
  two replicas that do so at once lose data. If both copies of a head are lost, it is still not
  repaired. That replica then cannot serve the aborted ranges in it, or export it as a snapshot.
