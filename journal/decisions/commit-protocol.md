# The commit protocol and the storage of outcomes

## Problem

A commit needs one definite, permanent answer, at 40,000 transactions per second. Kafka's protocol
takes 11 replicated appends per checkout and still cannot give that answer (`experiments/prior-art.md`).

## Protocol

| Option | Quorum rounds before the answer | State-log records | Why not |
|---|---|---|---|
| Register partitions, write, prepare (Kafka) | 3 or more | 5 | the registrations only serve to find partitions later |
| Parallel commits (CockroachDB) | 1 | 1 or 2 | resolving needs every participant's quorum |
| Records inside the state log | 1 | 1 | shards and direct writes reorder a partition |
| **Write, then one decision record** | 2 | 1 | chosen |

Only the chosen one was built. It needs no registration because partitions inquire about whatever
stays open. Participants are not logged at all: a commit that is resent after a failover carries them
again, and triggers the push again.

## Validating on the leader, not when applying

The first idea was to let `applyEntry` ignore a commit whose epoch had closed earlier in the log. With
keys that is wrong. The leader appends "close epoch of A", "commit A1 with key K", and then "abort B1,
duplicate of A1". Applying ignores A1, but B's client has been told that K is committed. So the
leader's view of the end of the log must be exact. A decision waits while a change of its producer's
epoch is uncommitted, then reads its key again. Applying is unconditional, and halts on a record that
the leader should not have written.

Requests carry no deadline. A late commit is as safe as a punctual one, and the queues are bounded by
count. Aborts have their own bound, so commits cannot displace resolutions.

## Outcome storage

| Option | Heap | Problem |
|---|---|---|
| One record per outcome | flat | about 30 bytes × 3.5 billion per day, permanently |
| Runs of committed sequences on the heap | a run per abort: 35 million per day at 1% | not flat |
| Decided runs on the heap, aborts on disk | flat | a lost abort record reads as COMMITTED |
| **Immutable pages of 1,024 sequences** | only pages with a gap | about 0.03 bytes per commit |

With pages, both answers rest on a record that is present. The heap knows which pages were stored,
and a missing one halts the node. No stored record ever changes, so replay and catch-up can write in
any order. [The earlier figures](../experiments/figures-0.1-to-0.3.md#keys-and-outcomes) have the measurements.

Keeping every commit's log index would cost at least a byte per commit, several times the total. It
is kept for aborts, for the first 64 sequences of each epoch and shard, and with each idempotency key.
The response to the deciding request always has it.

## Sparse sequences

A page with an undecided sequence stays on the heap, so a client could pin any number. Refusing
sequences far ahead was rejected, because a genuine handle could then fail to resolve. Instead the
leader closes an epoch that has more than 1,024 partial pages, or the largest epochs when a shard's
outcomes exceed 128 MiB. That moves them to disk, and the client reopens as it does after an idle
timeout. A client needs no separate signal for "closed" and "replaced": its compare-and-set reopen
succeeds in the first case only.

## Do the tests notice?

Ten bugs were planted one at a time: no leadership confirmation, no overlay of appended keys, early
removal from that overlay, deciding during an epoch change, not retaining a resolved key, ignoring a
closure's horizon, answering an open before propagation, not flushing the store, no deduplication of
opens, and revealing an uncommitted key. Nine failed a test at once. The last passed everything, so
`uncommittedKeyIsNotRevealed` was added, and it fails on that bug.
