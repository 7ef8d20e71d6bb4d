# A rejected send made a repeated commit fail (partly fixed)

Found by reading [an earlier fix](bug-late-batch-visible-after-fencing.md). While a commit is unfinished, the Java client's `send` throws, but keeps
its record and transmits it before it repeats EndTxn. Any error for that batch fails the commit without another request. It got a fatal
error, or, after fencing, an abortable one, although the transaction had committed.

Only a batch that completes normally lets the commit proceed, and storing it would break fencing. So the leader discards it and answers
`DUPLICATE_SEQUENCE_NUMBER`. No accepted record can be in it, since all are acknowledged before the repeated EndTxn. Where that does not hold
(Kafka Streams, other clients, `kafka.end.txn.retry=false`), the error stays fatal. Before such a batch gets an abortable error, the broker now
has the shard log an abort, and so learns of a commit.

Cost: the callback of the `send` that threw runs without an exception, and without an offset.

Still open, as in release 0.2:

- Without a state-log quorum the batch is refused as abortable. It has the same bytes as a write of an open transaction, which must be refused quickly.
- By its code, the client fails the commit by itself if the batch reaches `delivery.timeout.ms`, which always happens in a partition that the transaction has not written to.

The abort that follows then fails, so an application that waits for it repeats nothing.

Tests: `RepeatedCommitIT.repeatedCommitSucceedsAfterARejectedSend` and `RegisteredTransactionTest.batchAfterItsCommitIsNotAbortableAfterFencing`.
`batchAfterItsCommitIsNotAbortableWithoutAQuorum` is expected to fail.
