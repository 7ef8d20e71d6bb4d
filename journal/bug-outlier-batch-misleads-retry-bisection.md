# Open: a future timestamp in a large batch misleads the search for a retry's original

- **Found by:** an independent reviewer of [the bisection](bug-future-timestamp-disables-retry-search.md).
- **Shows:** a forgotten producer's retry is written twice if an earlier batch above 64 KiB has a future timestamp, and contains an offset that the bisection reads.
- **Cause:** each step takes the median timestamp of 64 KiB, which is then that one write.
- **Not tried:** reading at least three writes per step.
- **Test:** `IdempotentSequenceTest.retryOfAForgottenProducerIsWrittenOnceAfterALargeBatchWithAFutureTimestamp`, expected to fail.
