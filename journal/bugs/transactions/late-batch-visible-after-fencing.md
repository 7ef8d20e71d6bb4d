# A late batch joined a committed transaction

An independent tester of the clients called `send` after a Java commit had timed out, and then fenced the producer. The record became
visible afterwards: a partition appended any batch that continued the sequence, and its inquiry got the logged commit.

Each new batch now needs the shard's confirmation that its transaction is undecided, as part of the [registrations](../kafka-clients/held-commit-loses-flink-checkpoint.md),
where the cost is stated. A batch that reaches its leader before the decision can still be appended after it, and shares the outcome
(`batchThatIsAppendedAfterItsAbortIsInvisibleAndBlocksNoReader`).

| Rejected | Why |
|---|---|
| Remember the last ended transaction in the partition | It misses partitions that the transaction had not written to |
| `TRANSACTION_ABORTABLE` after a commit | The Java client would pass it to the repeated commit, which had succeeded. |
| Acknowledge and discard the batch | It loses an acknowledged record |

Tests: `RegisteredTransactionTest.refusesNewBatchesAfterItsCommit` and `refusesNewBatchesAfterFencing`. Two differential scenarios
had expected the acknowledgement of a late batch.

The refusal [makes the repeated commit fail](../kafka-clients/rejected-send-fails-repeated-commit.md).
