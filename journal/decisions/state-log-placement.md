# Where the state log lives

## Problem

A handle must resolve within 10 s of a controller majority being reachable. Also, in the user's
present system every controller election moves the transaction log's leadership, and 120,000 commits
queue up behind each move.

## Options

| Option | Resolves with a controller majority alone | A metadata election stops commits | Capacity |
|---|---|---|---|
| Partitions on brokers, as in Kafka | no: two dead brokers can block a shard | no | grows with brokers |
| Records in the metadata log | yes | yes, all of them | one leader and one thread |
| **Separate Raft groups on the controllers** | yes | no | one leader per shard |

The first breaks the promise and the second keeps the reported failure, so neither was built. With
five shards on five controllers, each controller leads a fifth of the traffic, and losing one delays
only that fifth. All shards of a node share its WAL, so they add no fsyncs.

The cost is that every controller stores every outcome and key, and adding brokers adds no
coordinator capacity. `docs/sizing.md` has the measured cost per commit.

## Consequence: epochs span shards

An idempotency key selects its shard, so one producer commits on all of them, and each must know the
producer's epoch. Three ways were considered.

1. The opener tells each shard. If it dies halfway, some shards accept the old epoch indefinitely.
2. The home shard sends "epoch is at least e", and the receiver takes the maximum. That is idempotent
   while the producer is on the heap. But closed producers leave the heap, so a delayed message would
   reopen a closed epoch, and a transaction already reported as aborted could commit. Preventing
   that takes a disk read per message on every shard.
3. **A numbered outbox.** The home shard's replicated state holds its epoch changes, numbered from 1.
   Each other shard stores one counter per home shard and accepts only the next number. It needs no
   read, survives the opener and the leader, and gives all shards the same order per producer.

An open takes three sequential quorum rounds: issue, import, and recording that all have imported.
It needs a leader on every shard, which the same controller majority provides.

A delayed duplicate of an open request is a related trap: it would take a new epoch and fence the
legitimate successor. So the epoch issued to each request id is stored permanently.

## Bug found

`CoordinatorRandomizedTest` stalled in 2 of its first 10 seeds: a healthy shard leader was unknown to
a restarted node, so no open completed. Raft fails a leadership confirmation when the majority is
briefly out of contact, even if the term continues. Both callers took that failure for the end of
the term. The announcer stopped announcing the shard for good, and the coordinator dropped the
waiting requests. Both now retry while the term lasts.
