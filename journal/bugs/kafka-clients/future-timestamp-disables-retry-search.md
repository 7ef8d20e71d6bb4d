# One future timestamp disabled the search for a retry's original

- **Found by:** an independent reviewer of [that search](forgotten-producer-duplicates.md).
- **Showed:** a forgotten producer's retry was written twice, because a record 24 MiB before its original was dated an hour ahead.
- **Cause:** the log's index holds the highest timestamp so far, so the search started at that record.
- **Fix:** at first a bisection by median timestamps, which [was misled too](outlier-batch-misleads-retry-bisection.md). The search no longer locates anything by timestamp.
- **Test:** `IdempotentSequenceTest.retryOfAForgottenProducerIsWrittenOnceAfterAFutureTimestamp`.
