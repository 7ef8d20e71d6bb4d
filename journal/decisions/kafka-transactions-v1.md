# Transaction protocol V1, for librdkafka

## Problem

Python, Go and .NET use librdkafka, which has only protocol V1. Its requests carry the same producer id and epoch in every
transaction. On Kafka a delayed EndTxn or batch can therefore end or join a later transaction, and Verdict refused V1.

## Design

The home shard numbers the transactions: an epoch's current transaction is its first that is not committed. Brokers read it with
confirmed leadership, which needs no disk. A commit is still one state-log record, and no stored format changed.

| Request | Why a delayed copy is harmless |
|---|---|
| AddPartitionsToTxn, AddOffsetsToTxn | It only binds its own connection to the current transaction |
| Produce | After a commit it is a duplicate, since every batch was acknowledged and record sequences continue. After an abort the epoch has no later transaction |
| EndTxn, commit | It decides the bound transaction. Without a binding, it gets one and a retriable error, and an abandoned connection never repeats |
| EndTxn, abort | The answer `UNKNOWN_PRODUCER_ID` makes the client open a new epoch, and it commits nothing more in the old one |
| TxnOffsetCommit | It is accepted only on the connection that its producer used last at that coordinator, or in the epoch's first transaction |

A commit that is repeated after a lost response commits an empty transaction, and so reports success in either case.

| Option | Why not |
|---|---|
| Close the epoch in the log at each abort | Unnecessary: the aborted transaction simply stays the current one |
| Continue the epoch after an abort | A delayed, unwritten batch has the same record sequence as the next transaction's first |
| A compare-and-set for the connection of TxnOffsetCommit | Unnecessary: a delayed request that takes it over costs the producer one retry, and is never followed by another |
| Serve Java 3.x, sarama and kafkajs | Java reuses old connections to a coordinator, and none of them opens a new epoch within an abort |

## What the first design missed

- **An abort can follow a commit in doubt.** librdkafka retries EndTxn only after transport errors and timeouts. If the reconnection
  fails in the name lookup or in TLS, it reports the commit as abortable. The abort then aborted the next, empty transaction and
  succeeded, although the client's had committed. Now an unbound abort needs evidence that the current transaction has begun: a
  partition's inquiry, or an abort that it caused. Otherwise the client gets a fatal error. This came from reading the source.
- **A recreated topic** has no sequence state, so a delayed first batch is no duplicate there.
- **A refused AddOffsetsToTxn** makes librdkafka abort without a request and keep its epoch, so it would fail for ever. Adds succeed.
- **Epochs ran out.** An id had at most a million, which one abort a second uses in 12 days. They now wrap around.
- **A hang in librdkafka 2.14.** With brokers being killed, `send_offsets_to_transaction` never returned, after 3 kills in one run
  and 13 in another. The first guess was a livelock of our connection check, but the client's debug log showed no request at all.
  It discards a broker that leaves the metadata, keeps it in its coordinator cache, and waits without a timeout for it to connect.
  Verdict drops a dead broker from the metadata within a second. It now keeps listing it to librdkafka in requests that name topics.
  Listing it always would make the admin client, which calls every listed broker, wait for it.

## Checks

`TransactionV1Test` scripts each race, and five planted bugs fail it. Every simulator seed runs a model of librdkafka, with
requests delayed by up to 12 s, under the history check and a check of its consumer offsets. It found the three of those bugs that
were tried, but the delayed commit only once the model also dropped its connections (seed 3, after none in 110). `LibrdkafkaFailoverIT` runs
confluent-kafka for Python through kills. Confluent's Go binding 2.0.2 and .NET binding 2.14.0, built from source against
librdkafka 2.14.1, each committed and aborted with offsets once, without faults. [experiments/kafka-comparison.md](../experiments/kafka-comparison.md) has the timings.
