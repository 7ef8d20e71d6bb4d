# A new leader's sequence error made librdkafka write records twice

**Found by** an independent tester of the core. While brokers were isolated in turn, an idempotent librdkafka 2.14 producer stored delivered records twice and out of order, without any error. It is a remaining case of [an earlier bug](refused-batch-causes-epoch-bump.md).

**Cause.** `rd_kafka_msgbatch_handle_Produce_result` decrements a partition's in-flight count before it requeues a failed batch. In between, the new leader's thread can send the next batch. That batch had no predecessor on its connection, so its gap got `OUT_OF_ORDER_SEQUENCE_NUMBER`. librdkafka then raised its epoch, and resent the unacknowledged batches of all partitions, also those that were stored.

**Fix.** Outside a transaction, a gap in the first batch of librdkafka's pipeline gets `NOT_ENOUGH_REPLICAS`. It is reported only if the client then resends from that same batch, which shows that it has no older one. In a transaction the gap causes an abort, and no duplicate.

**Cost.** A real gap, such as on a recreated topic, is reported one retry later.

**Limit.** By the source, the race would have to recur for the same batch: the client's thread is suspended in that interval through a whole retry backoff, or the leadership moves away and back. Neither was observed.

**Tests.** In `IdempotentSequenceTest`, `gapInTheFirstBatchOnAConnectionIsRetriable` and `gapIsReportedOnlyIfTheClientResendsFromTheSameBatch`, which failed without the fix.

**Result.** Two runs of the tester's case had no epoch bump and no duplicate in about 37,000 records each. The tester's two runs without the fix had 8 and 33 duplicates. A producer of a recreated topic still gets its fatal error, after 0.12 s.
