# Kafka's Producer interface on the native client

**Problem.** A stock Java transaction sleeps for one `retry.backoff.ms` on Verdict, and has no third outcome.

`benchmarks/compare-libraries --experiments commit --duration 8`: one serial producer, three topics, default properties,
3 controllers and 6 brokers, alternating runs. Other jobs kept the 32 cores at a load average of 55 to 65, which probably
explains the first native run. Verdict syncs to disk and Kafka does not.

| p50 / p99 ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `KafkaProducer` on Kafka 4.4 | 36.5 / 57.8 | 31.7 / 51.3 | 65.3 / 122.1 |
| `KafkaProducer` on Verdict | 131.9 / 146.5 | 117.7 / 134.1 | 115.8 / 166.6 |
| `VerdictKafkaProducer` | 27.1 / 45.5 | 6.2 / 11.6 | 4.9 / 7.9 |

With `bench --driver kafka_interface`, 17,895 checkouts through two kills, a pause and a slow broker passed the history check.

## When a send completes

An offset is final only at the commit, because a slow transaction is moved.

| Option | Why not |
|---|---|
| Write each record at once, and report that offset | It can be wrong, and costs a further round trip |
| Complete at the commit only | `send().get()` before the commit never returns |
| Flush when `get()` is called | Spring completes its own future from the callback, so the producer never sees the `get()` |

Chosen: at the commit with the offset, or after `linger.ms` without one.

## A commit in doubt

Three common handlers treat an exception as a failure and repeat the work:

- Kafka's documented `catch (KafkaException)` aborts and retries. So the exception is no `KafkaException`.
- Spring's transaction manager reports a rollback after anything but a `TransactionException`. So the starter wraps it in one.
- A listener container seeks back after any exception. So a transaction with consumer offsets resolves without a timeout.

**Wrong guess.** Spring's `shallowCopyFieldState` skips final fields, so the first replacement factory had no properties.
