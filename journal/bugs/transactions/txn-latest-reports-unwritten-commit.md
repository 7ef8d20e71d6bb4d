# `txn latest` reported a commit that wrote nothing

An independent tester of the clients lost one librdkafka commit response, and later restarted the broker during a transaction. `txn latest`
reported that transaction's sequence as committed. The repeated commit had been logged as the next, empty transaction, so the shard's
sequences ran ahead of the client's count.

A commit on a new connection now asks whether the current transaction is unused, which the [registrations](../kafka-clients/held-commit-loses-flink-checkpoint.md) prove. If it
is, the client is repeating the previous commit, and succeeds without a log record. That costs one more read on a new connection.

- A delayed duplicate batch registers nothing, or it would make the next transaction look used.
- AddOffsetsToTxn registers the transaction. Otherwise an application that commits after its offsets failed would reuse the sequence, and
  a delayed copy of that commit would end its next transaction.
- Omitting empty commits from the report was rejected: it needs a stored count for each closed epoch, and a new client API.

Older epochs [are tracked later](txn-latest-wrong-after-upgrade.md). A repeated commit still counts twice if a delayed AddOffsetsToTxn arrives between
its two attempts.

Tests: `TransactionV1Test.repeatedCommitDoesNotCountAsATransaction`, and `delayedCommitWithoutItsOffsetsLeavesALaterTransactionOpen` for the second point.
