# The offsets limit was fatal to the Java producer

- **Found by:** reading the Java client's `TxnOffsetCommitHandler`.
- **Cause:** it treats every error that it does not list as fatal, including `POLICY_VIOLATION` and `INVALID_COMMIT_OFFSET_SIZE`.
- **Fix:** protocol V2 gets `TRANSACTION_ABORTABLE` for both. The response has no field for a message, so the broker logs the cause. librdkafka aborts after either error, and keeps the original one.
- **Rejected:** a retriable error would block `sendOffsetsToTransaction` until its timeout, although the limit lasts until an operator deletes groups.
- **Seen:** on 384 MiB brokers, a Java 4.4 producer got `TransactionAbortableException` for its 33rd group of 80 KB, aborted, and committed its next transaction.
- **Test:** `GroupLimitsTest.refusesGrowthOfExistingOffsets`.
