# Rollbacks of the whole cluster

## Problem

After every node was restored from a copy, 92 of 100 handles were issued again, and a lost order resolved as `COMMITTED`.
Producer ids and epochs were counters in the state that had been rolled back. `verdict recover` skipped ids, but answered
`ABORTED` for a commit that it had lost.

## Unique handles

Nothing that is computed from stored state can differ after a rollback, so the handle needs an outside input.

| Option | Why not |
|---|---|
| Skip ids at a restore | Needs someone to tell the cluster, and a second restore of one backup skips to the same ids. |
| Ids from the wall clock | A wrong clock would change an answer. Kafka's 32 bits last 27 years at one id per second and shard. |
| A nonce in the handle only | A producer that outlives the restore would share its transaction ids with a new one. |
| A random first sequence, chosen by the client | Covers neither released clients nor stock producers. |
| **A random producer id for every open** | Chosen. No format changes. It costs about 7 bytes wherever an id is a varint. |

A reused `transactional.id` gets a new id too, because its next epoch would otherwise repeat. The home shard closes the
old id's epoch first, and the ordered propagation of epoch changes makes that a fence.

| Producer | Random bits | A given lost producer collides with one of a million later ones |
|---|---|---|
| Native | 62 | 2e-13 |
| Stock | 31 in the id, 19 in the first epoch | 9e-10, plus 3e-9 for the same `transactional.id` |
| Native, cluster version 1 | 31 | 5e-4 |

A leader of version 1 counts up from the highest id, which must still fit a Kafka producer id. That is the last row.

`CommitBurstMeasurement` ran three times on each of 527eec6 and 66b96bc, alternately, on a busy machine. The second commit
adds random ids and permanent keys together. Over 15 warm rounds, 120,000 keyed commits took a median of 306 ms (268 to 391)
before and 314 ms (271 to 381) after. That covers the shards only, with a small store.

## Lost outcomes

A loss is one log entry, which closes every epoch. A closed epoch already stores the index that closed it, so "undecided,
and closed by a loss" needs no new stored format. Partitions still get an abort, which releases their readers.

A key handle has only a log time. The first plan was to advance log time by a constant at a loss. That fails when one
backup is restored twice: both histories then use the same times, and a handle of the first closes its key in the
second. The gap is therefore random, up to 2^52 ms; a handle of the other history falls within a year of this one with a
probability of 7e-6. Expiry subtracts the gaps.

## Backup

| Option | Why not |
|---|---|
| Copy running nodes, controllers first | Works only with separate roles. Copies of one Raft group from different times can elect a leader that lacks entries which another copy has applied. |
| Export through the protocol, up to a cut | The right online design, but a second way to write every log. Not built. |
| Detect plain copies by their inode | A move to a larger disk would declare a loss, and old keys' answers would be withheld permanently. |
| **Copy stopped nodes, and add a marker** | Chosen. The witnesses' evidence shows whether the copies are from one stop. |

The marker is in the backup, not added by the restore, so copying a backup by hand declares the loss too.

## Mistakes

- A client that outlived the restore kept the metadata version of the lost history, applied the new history's deltas
  to it, and halted. A client that has lost every metadata source now starts again from a snapshot.
- The `Unknown` of a call with a creation time first had a fresh key handle. Resolving it, as applications do, would
  have closed the key and answered `ABORTED`. This was found by reading; the handle is now backdated.
