# Batched replication

## Problem

At 40,000 checkouts/s on the compact setup, the brokers' loops take 225 to 245 µs per checkout. About a quarter is in `raft` and `wal`.
The profile is flat, and its samples fall on the first access to each object of a partition: a partition's next write arrives after about 16 ms, when
its objects have left the cache. On the test machine a dependent load that misses takes 152 ns. A follower touched nine objects to append
an entry, and most of them again when its fsync had ended.

## Decision

- `AppendBatch` carries one iteration's appends for all partitions of a connection, and `AppendBatchResponse` answers them after the fsync.
  **Each means exactly the same as a list of the former messages.** So the leader has no new state, any append that does not simply continue a log takes
  the former path, and a test can drop or delay one group's append.
- A follower **stages** an entry: it goes to the WAL at once, and touches only the `Follower`. After 200 ms, before any other message of the group,
  or for a checkpoint, the staged entries are added to the log together. This replaced the delayed application of entries.
- Elected groups are not batched. There are few of them, and their followers answer reads.
- The leader keeps its replicators in an array, and its only unacknowledged append, its majority size and its last term in fields.

## Options that were not built

| Option | Why not |
|---|---|
| One cumulative number as the acknowledgement | The leader needs a record per batch, and rules for rejections, changed members and rewinds. It saves about six varints per append |
| The frame is the WAL record, stored without decoding | The state machine needs each payload as an array, so the copy only moves |
| A checksum per frame | Record batches have their own, and the WAL computes one per frame |

## Measurements

Compact at 40,000/s, with a switch that changed every 6 s within each run. Cells are µs of the brokers' loops per checkout.

| Loops per broker | Single appends | Batches and staging |
|---|---|---|
| 3 | 243, 243 | 237, 225 |
| 2 | 244, 219, 239 | 235, 218, 229 |
| 1, saturated | 144, at a p50 of 254 ms | 149, at a p50 of 96 ms |

The gain is about 4%. The estimate from the profile was 12%.

## What is left

These runs had one controller and three brokers with one loop each, at 6,000 or 7,000 checkouts/s on four cores of a busy machine. A loop then costs about as much per checkout as on compact.

| Share of the brokers' loops | |
|---|---|
| Kernel: sends, receives and polls | 23% |
| `partition` | 23% |
| `raft` | 13% |
| `wal`, mostly copies into and out of the cache | 9% |
| Netty and the transport | 9% |
| Fetches | 6% |
| The codec | 5% |

No method has 2%. Brokers allocate 20 kB per checkout, a third of it copies of the records.

**A single log per replica set would not reach 60 µs.** With 9 partitions instead of 999, the loops took 130 and 158 µs instead of 192 and 176, in two alternating pairs, and ran 30 to 50% more iterations.
That also removes the cache misses of each partition's own state, which a single log would keep. So it bounds the gain at 10 to 32% of the loops.

**Prefetching did not help, for the second time.** Independent loads do overlap on this machine: 8 ns each, against 152 ns for dependent ones.
But reading a partition's 60 objects in one pass at the start of each write left the loops at 191 µs with one line per object, and 201 µs with two, against 191 µs.
So the first accesses to a partition explain less than the profile suggests.

**Checkpoints are unchanged.** Storing a partition's short tail in the checkpoint file would save its segment's fsync. But the cache holds less than the WAL between two checkpoints,
so under an even load every segment is written anyway. Rarer checkpoints need a recovery that does not load the WAL onto the heap.
