# A forgotten producer's retry is written twice (partly fixed)

Found by reading. A partition forgets an idempotent producer after a day, or after 10 minutes while it has over 50,000. A batch that was still being
retried then was stored again. Reordering after the same expiration is [fixed](first-batch-overtaken-and-lost.md).
The clients' default delivery timeouts, 2 and 5 minutes, exclude the case.

**Fixes.**

- A partition with at most 1,000 producers forgets none. That costs up to 64 KiB of heap per replica.
- Any other moves the sequence states to a log entry, which links to the previous such entry (`ExpiredProducers`). The leader reads that list for an unknown producer's
  batch whose timestamp is over 5 minutes from its clock, and answers a used sequence as for a known producer. Searching for the original by its timestamp [was unreliable](outlier-batch-misleads-retry-bisection.md).
- A retry that is found leaves its producer unknown, so a new batch behind it has a gap, which is fatal for librdkafka. A gap is therefore retriable
  if the preceding batch was unanswered at its arrival and has succeeded since.

**Cost.** About 20 bytes of log for each expired producer, and no heap. An application that sets its own timestamps waits for one pass over those entries at each
producer's first batch. A pass serves up to 128 producers, and further ones retry. A time of issue in the producer id would exempt new producers, but
leave fewer random bits, and a collision can lose a batch.

**No complete fix exists.** Producer ids are unlimited and never closed, so bounded storage must forget some. Once retention or compaction has also removed that entry,
the retry and the partition are the same as for a batch whose first copy never arrived. Refusing both does not help: after a sequence error the Java client sends the batch
again under a new epoch, and any other error loses the batch that never arrived.

A retry is also missed if its timestamp was ahead by the time that it has been retried for, within 5 minutes. Without that filter, every new producer would wait for a
pass, of up to 1 GB after a week at the limit of 50,000 producers in 10 minutes. A Bloom filter for them would take over 100 MB of heap.

Below cluster version 3 a leader writes no such entry, because released nodes cannot decode it. A retry of a producer that expired then is written twice.

Tests: in `IdempotentSequenceTest`, `retryOfAForgottenProducerIsWrittenOnce`, `retryOfAForgottenProducerAmongManyIsWrittenOnce`, `newBatchOfAForgottenProducerIsWritten`
and `newBatchBehindAForgottenProducersRetryIsRetriable`. `retryIsWrittenOnceAfterItsProducersExpirationEntryWasDeleted`,
`retryOfAForgottenProducerWithACurrentTimestampIsWrittenOnce` and `retryOfAProducerThatExpiredAtClusterVersion2IsWrittenOnce` are expected to fail.

The open case is now a [documented limit](../../decisions/stock-client-limits.md), which names the test that replaced the expected failure.
