# A future timestamp in a large batch misled the search for a retry's original

- **Found by:** an independent reviewer of [the bisection](future-timestamp-disables-retry-search.md).
- **Showed:** a forgotten producer's retry was written twice if an earlier batch above 64 KiB had a future timestamp, and contained an offset that the bisection read.
- **Cause:** the search located the original by timestamps, which clients choose.
- **Fix:** both searches by timestamp are gone. The entry that expires producers [stores their sequence states](forgotten-producer-duplicates.md), and a search reads only those entries.
- **Cost:** a new log entry and snapshot field, from cluster version 3 on. A producer that expires below that version is forgotten, as in release 0.2.
- **Tests:** in `IdempotentSequenceTest`, `retryOfAForgottenProducerIsWrittenOnceAfterALargeBatchWithAFutureTimestamp`, `retryOfAForgottenProducerWithAFutureTimestampIsWrittenOnce` and `retryOfAForgottenProducersDeletedBatchIsWrittenOnce`.
