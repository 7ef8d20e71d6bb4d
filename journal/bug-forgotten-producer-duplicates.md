# A forgotten producer's retry is written twice (partly fixed)

Found by reading. A partition forgets an idempotent producer after a day, or after 10 minutes while it has over 50,000. A batch that was still being
retried then was stored again. Reordering after the same expiration is [fixed](bug-first-batch-overtaken-and-lost.md).
The clients' default delivery timeouts, 2 and 5 minutes, exclude the case.

**Fixes.**

- A partition with at most 1,000 producers forgets none. That costs up to 64 KiB of heap per replica.
- Any other searches its log for an unknown producer's batch whose timestamps are over 5 minutes old (`DuplicateWrites`). A retry has its original's timestamps,
  so the search starts at the first write that reaches them, and reads 16 MiB. [A second one](bug-future-timestamp-disables-retry-search.md) starts where most writes reach them.
  An application that sets old timestamps pays both reads for each producer's first batch.
- A retry that is found leaves its producer unknown, so a new batch behind it has a gap, which is fatal for librdkafka. A gap is therefore retriable
  if the preceding batch was unanswered at its arrival and has succeeded since.

**Cost.** Only a partition that has forgotten a producer searches, once at a time for each producer. There, 90 new producers with old timestamps that started together needed 17 s
for their first ten records each, about 0.2 s per producer. A reviewer measured 0.5 s in total without the search. A time of issue in the producer id would exempt new producers, but
leave fewer random bits, and a collision can lose a batch.

**No complete fix exists.** Producer ids are unlimited and never closed, so bounded storage must forget some. Once retention or compaction has also removed the original,
the retry and the partition are the same as for a batch whose first copy never arrived. Refusing both does not help: after a sequence error the Java client sends the batch
again under a new epoch, and any other error loses the batch that never arrived.

The search also misses an original whose timestamps are in the future, or that is over 16 MiB from both starts. Only a search of the
whole log would find it, which every new producer of that partition would have to wait for.

Tests: in `IdempotentSequenceTest`, `retryOfAForgottenProducerIsWrittenOnce`, `retryOfAForgottenProducerAmongManyIsWrittenOnce`, `newBatchOfAForgottenProducerIsWritten`
and `newBatchBehindAForgottenProducersRetryIsRetriable`. `retryOfAForgottenProducersDeletedBatchIsWrittenOnce` is expected to fail.
