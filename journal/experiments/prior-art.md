# What existing log systems do about a commit's outcome

The question: after a commit call times out, can the client find out what happened, and does that
answer stay true? This is a summary of the research done before the design. Kafka was read at
release 4.4.0 and Redpanda as of December 2024; the others from their documentation and issue
threads. Append counts are derived from the code, for one transaction over three partitions.

## Log systems

| System | Transaction state | Replicated appends | Can a client look up an outcome? |
|---|---|---|---|
| Kafka, protocol V1 | a partition of `__transaction_state`, led by a broker | 9 to 11 | No. The epoch names a session, so a transaction has no name |
| Kafka, protocol V2 | the same, with an epoch bump per transaction | 11 | No. Only the latest transaction of an id is kept, and the producer API exposes no id |
| Redpanda | a Raft-replicated coordinator | 12 to 14 | No. It speaks V1 |
| Pulsar | a coordinator log | up to 12 | Until completion, when the record is deleted |
| Pravega | the controller | staging, then an append | Yes, but within one stream, and the status may be non-final |

Four failures recur.

1. **An error that hides a commit.** Kafka answers a retried commit with `PRODUCER_FENCED` once
   another instance has started, although the transaction committed. Pulsar answers it with "not
   found". Applications read both as failure and send again.
2. **A request that does not name its transaction.** Under V1 a delayed EndTxn ends the next
   transaction. Jepsen reproduced lost writes and torn transactions from this (KAFKA-17754).
3. **Partitions that wait to be told.** A Kafka partition does not know the timeout and never asks.
   One lost marker pins its last stable offset until an operator aborts the transaction (KIP-664).
4. **Essential state in the leader's memory only.** Redpanda once kept the partition list there to
   save an append. A new leader committed half a transaction, and the optimization was removed.

## Outcome lookup outside log systems

| System | Idea | Limit |
|---|---|---|
| Oracle Transaction Guard | the id exists before the commit; asking forces the outcome | last transaction of a session only |
| PostgreSQL `pg_xact_status` | a discarded status is NULL, not "aborted" | cannot force a decision |
| FoundationDB idempotency ids | lookup first fences the attempt in flight | ids are deleted after a day |
| TigerBeetle | failures are stored too, so a rejected id cannot succeed later | one log |
| Stripe idempotency keys | the first response is replayed | a key reused after expiry executes again |
| Presumed abort (R*) | no record means aborted; one forced write per commit | forgets commits once participants know, which misleads a late client |

## What Verdict takes from them

| Lesson | Mechanism |
|---|---|
| Name the transaction before anything is sent | handles; every message carries the transaction id |
| "Aborted" must be made true, not observed | resolve appends an abort, and the first decision wins |
| Expiry must not look like an outcome | outcomes never expire; key handles have the separate error `EXPIRED` |
| Partitions must repair lost markers (Redpanda's `try_abort`) | inquiries and partition-side timeouts |
| The answer must not wait for participants | the decision record alone is the outcome |
| Leader memory may only speed things up | the participant list is a hint for pushes; inquiries work without it |
