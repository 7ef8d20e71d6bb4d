# An acknowledged first batch was lost

An independent tester of the clients paused the followers of a partition that had once forgotten a producer. A new librdkafka producer's
first batch was refused, and its second was accepted across the gap, as a forgotten producer's would be. librdkafka then reported both as delivered.

A batch may now skip sequences only if [no predecessor is in doubt](refused-batch-causes-epoch-bump.md).

Test: `IdempotentSequenceTest.unknownProducerDoesNotOvertakeItsRefusedBatch`.
