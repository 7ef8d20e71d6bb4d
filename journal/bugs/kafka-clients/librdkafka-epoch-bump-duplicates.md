# librdkafka writes a record twice after another record has failed

**Open.** No broker can both accept and deduplicate the batch.

**Found by** an independent tester of the core. An idempotent librdkafka 2.14 producer had two stored but unacknowledged records. The older one reached `message.timeout.ms`. The younger one was reported as delivered, and was in the log twice.

**Cause.** A failed record leaves a gap in the sequences, so librdkafka calls `rd_kafka_idemp_drain_epoch_bump`: in `rd_kafka_toppar_producer_serve` after a timeout, and in `rd_kafka_handle_Produce_error` after a permanent error. The drain awaits only requests in flight, not records that wait for a retry. `rd_kafka_idemp_drain_done` then raises the epoch without a request, and `rd_kafka_toppar_pid_change` renumbers every partition's queue from sequence 0. The former sequence is never sent.

**Why a broker cannot fix it.** Take a log that ends with record R of epoch 0, and a batch R at sequence 0 of epoch 1.

1. R's response was lost, and the batch is its retry.
2. R was acknowledged, and the application sent an equal record with the same timestamp, which it can set. The epoch rose before that record was sent.

The broker sends and receives the same bytes in both cases, and cannot know whether its response arrived. Dropping the batch loses an acknowledged record in the second case. Refusing it fails valid writes, and tells the application in the first case that a stored record failed. A retry in a new epoch can also share its batch with new records.

**Comparison.** librdkafka 2.14.1 ran against Kafka 4.4 and Verdict, each with one broker behind a proxy that dropped responses. Both gave these results for the unacknowledged record:

| The other record | Settings | Stored | Reported |
|---|---|---|---|
| timed out | `message.timeout.ms=10000`, with or without `enable.gapless.guarantee=true` | twice | delivered |
| waited through the same fault | `message.timeout.ms=0`, with or without that guarantee | once | delivered |
| was too large for another topic | `message.timeout.ms=0` | twice | delivered |
| was too large for another topic | `message.timeout.ms=0`, `enable.gapless.guarantee=true` | once | `_PURGE_QUEUE`, with the fatal `_GAPLESS_GUARANTEE` |

So the remedy needs both settings. By the source, a transactional producer aborts instead of renumbering.

**Test.** `IdempotentSequenceTest.retryUnderANewEpochIsWrittenOnce`, expected to fail.

The open case is now a [documented limit](../../decisions/stock-client-limits.md), which names the test that replaced the expected failure.
