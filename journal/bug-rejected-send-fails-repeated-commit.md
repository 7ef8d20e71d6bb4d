# A rejected send makes a repeated commit fail (partly fixed)

Found by reading [an earlier fix](bug-late-batch-visible-after-fencing.md). While a commit is unfinished, the Java client's `send` throws, but keeps
its record and transmits it before it repeats EndTxn. Any error for that batch fails the commit without another request. It got a fatal
error, or, after fencing, an abortable one, although the transaction had committed.

Before such a batch gets an abortable error, the broker now reads the transaction's status, and answers a commit with the fatal error, which means an unknown outcome.
That costs a refused batch one round trip to the shard.

The commit still fails, and no broker can prevent that: only an acknowledged batch lets the client repeat EndTxn. Storing the batch in the committed
transaction would break fencing, and discarding it would [lose an acknowledged record](bug-discarded-batch-acknowledged.md).

Also open, as in release 0.2:

- Without a state-log quorum the batch is refused as abortable. It has the same bytes as a write of an open transaction, which must be refused quickly.
- By its code, the client fails the commit by itself if the batch reaches `delivery.timeout.ms`, which always happens in a partition that the transaction has not written to.

The abort that follows then fails, so an application that waits for it repeats nothing.

Test: `RegisteredTransactionTest.batchAfterItsCommitIsNotAbortableAfterFencing`. Its `batchAfterItsCommitIsNotAbortableWithoutAQuorum` and
`RepeatedCommitIT.repeatedCommitSucceedsAfterARejectedSend` are expected to fail.
