# librdkafka reported a record as delivered that was never stored

**Found by** an independent tester who reviewed [the fix of a gap on a new leader](librdkafka-gap-on-new-leader-duplicates.md). In a partition that had expired a producer, a new idempotent librdkafka 2.14 producer sent one record to a paused leader, and another after the leader change. Both were reported as delivered, but only the second was stored.

**Cause.** Sequence 1 reached the new leader before the client had requeued sequence 0. `ProduceHandler` let a batch skip sequences unless its predecessor on the same connection was in doubt. So the leader accepted it as an expired producer's next batch, and librdkafka took that success as the acknowledgement of sequence 0.

**Fix.** One condition, `mayHaveOvertakenPredecessor`, now decides both whether a gap is retriable and whether a batch may skip sequences. librdkafka's batch skips them only once the client has resent from that same batch, which shows that it has no older one.

**Cost.** A forgotten librdkafka producer's next batch needs one more retry.

**Limit.** The race [could recur for the same batch](librdkafka-repeated-overtaking-loses-record.md).

**Tests.** `IdempotentSequenceTest.unknownProducerDoesNotOvertakeItsBatchToThePreviousLeader` failed without the fix, for a new and for an expired producer. It also checks that each batch is stored once. `newBatchOfAForgottenProducerIsWritten`, `newBatchBehindAForgottenProducersRetryIsRetriable` and `unknownProducerDoesNotOvertakeItsRefusedBatch` expected the success of the first attempt with a gap, and now require one `NOT_ENOUGH_REPLICAS` before it. An independent reviewer approved that, and lost no record in 11 rounds of the real case, against 26 in 5 rounds without the fix.
