# One future timestamp disabled the search for a retry's original

- **Found by:** an independent reviewer of [that search](bug-forgotten-producer-duplicates.md).
- **Showed:** a forgotten producer's retry was written twice, because a record 24 MiB before its original was dated an hour ahead.
- **Cause:** the log's index holds the highest timestamp so far, so the search started at that record.
- **Fix:** if that search fails, a second one bisects the log by the median timestamp of each read, which an outlier does not change.
- **Cost:** one small read per bisection step and another 16 MiB, for an unknown producer's new batch with old timestamps.
- **Test:** `IdempotentSequenceTest.retryOfAForgottenProducerIsWrittenOnceAfterAFutureTimestamp`.
