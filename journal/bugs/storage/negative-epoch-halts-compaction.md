# A batch with a negative epoch halted compaction

An independent tester committed a V1 transactional batch with `producerEpoch=-1`. Admission never read the epoch, and compaction passed it to Kafka's
batch builder, which throws. Each leader halted, also after a restart.

`RecordBatches.validateBatch` now checks the producer id, epoch and sequence for every path. Compaction copies the header's and the surviving records'
bytes instead of rebuilding them. Ending the pass was rejected, because the log would then grow without bound. A batch that 0.2 had stored was
compacted to one record.

Tests: `IrregularBatchTest.compactsButRefusesNegativeEpochOrSequence`. `StoredBatchFuzzTest` takes every accepted mutation of an idempotent batch
through retries, fetches, searches, compaction, a restart and a new replica.
