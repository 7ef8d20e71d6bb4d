# A Java transaction with only offsets ended after the idle timeout

- **Found by:** reading, as the limit of [an earlier fix](../transactions/idle-timeout-aborts-long-transaction.md).
- **Showed:** in the simulator, its commit failed after an outage of the brokers that was shorter than its timeout.
- **Cause:** under protocol V2 only batches were registered, so the shard closed the epoch as idle.
- **Fix:** TxnOffsetCommit registers the timeout and the offsets partition before it answers.
- **Cost:** one more state log entry per transaction with offsets, and a round trip per request. Without the shard's quorum the request is abortable, as a batch is.
- **Test:** `RegisteredTransactionTest.offsetsWithoutRecordsOutlastAnOutage`.
