# Differences from Kafka, and stream processors

## Problem

Flink lost a checkpoint, Kafka Streams stopped after one timeout, franz-go chose protocol V1, and fetches were ten times their limit. Our tests asserted what we believed Kafka does, and nothing asked Kafka.

## Timeouts above 15 minutes

The producer id has 10 bits for the timeout, and released ids use the values 1 to 900 as seconds.

| Option | |
|---|---|
| Take bits from the epoch or the id | Flink uses an epoch or an id per checkpoint and subtask, so it would exhaust them first |
| Store the timeout in the state log | A new record, and a new field in each broker's producer check |
| Round to a coarse scale | Rounding up breaks the limit of timeout + 15 s; rounding down aborts a checkpoint early |
| **97 exact values above 900 s, and refuse the others (chosen)** | 1,000,000 ms is refused, and only the node's log says why |

An epoch was closed after an idle hour, which would have aborted such a transaction before its timeout. A partition's inquiry now counts as activity.

## A nonzero epoch for a reused id

Subtracting 1 again on the broker would keep sequences starting at 0, but would renumber the transactions of producers that run through an upgrade. So sequence 0 is skipped. Two lookups assumed that the open transaction follows the last decided one, and Flink's `POOLING` strategy would not have found its leftover transactions.

## Kafka Streams

No EndTxn error is both abortable for a plain producer and recoverable for Streams.

| Option | |
|---|---|
| Kafka's codes for everyone | Kafka 4.4 answers a timed-out commit with `INVALID_TXN_STATE`, which is fatal for both |
| Fencing errors for everyone | A lost quorum would close every producer |
| **Fencing errors for the client ids that Streams generates (chosen)** | Depends on a suffix; `StreamProcessorsIT` fails if it changes |

## The differential test

Requests are data, and are cut to each version by Kafka's own schemas, so one line covers up to 15 versions. The same schemas give the list of fields that must have been sent.

It led to these fixes: one denied element failed a whole request; an invalid topic name was reported as unknown, so a producer waited for it; a bad checksum was fatal instead of retriable; authorized operations were missing; deleting an unsupported setting failed; and five admin errors were `INVALID_REQUEST`.

Two cases were dropped because Kafka 4.4 sent no response in 60 s: a Produce request with null records, and a denied DescribeUserScramCredentials for all users.

One difference is a weakness: a new batch that arrives after its transaction's commit is delivered. Refusing it needs a state-log read before each write is acknowledged. Only a client that commits with an unanswered batch can cause it.

The settings that Verdict already satisfies are checked and not stored, because a released node cannot parse a topic that has them.
