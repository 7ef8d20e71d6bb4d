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
