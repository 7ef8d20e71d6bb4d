# librdkafka can get a fatal error instead of an outcome (open)

Found by reading, with the other limits of [protocol V1](../../decisions/kafka-transactions-v1.md).

| Case | State |
|---|---|
| `txn latest` counts a repeated commit twice | [fixed](../transactions/txn-latest-reports-unwritten-commit.md) |
| `txn latest` misses an open transaction during elections | fixed, since [its writes are logged](held-commit-loses-flink-checkpoint.md) |
| The abort of an unwritten transaction on a new connection is fatal | Fixed if its add request followed the previous commit on one connection. That request is no delayed copy, so the shard logs that the transaction has begun. This costs one more state-log record per transaction, for which AddPartitionsToTxn does not wait |
| The same, after an add request on another new connection | Fixed. That request gets `CONCURRENT_TRANSACTIONS`. If its repetition finds the same transaction, it was sent after the previous commit, and is logged likewise. This costs one retry per new connection |
| The same, if that request or its repetition was lost or was not logged yet | No fix exists. After a lost request the cluster has received the same bytes as after a lost commit response, for which success would be a wrong answer |
| The first commit of a closed epoch on a new connection is fatal, although it did not commit | A documented unknown outcome. The closed epoch does not record that the transaction had begun. No change was tried |
| With `socket.max.fails` other than 1, a delayed request reaches a later transaction | Open. Both copies use one connection, and neither names its transaction |
| `send_offsets_to_transaction` hangs after `list_topics` | Open. The client sends no request that a broker could answer |

Tests, in `TransactionV1Test`: `abortOfAnUnwrittenTransactionSucceedsOnANewConnection`, `abortOfAnUnwrittenTransactionSucceedsAfterAnAddOnANewConnection`,
`abortFailsAfterADelayedAddAndACommitWithALostResponse` and `abortFailsAfterADelayedRepetitionOfAnAddAndACommitWithALostResponse`.
`abortSucceedsAfterALostAddRequest` is expected to fail.

The open case is now a [documented limit](../../decisions/stock-client-limits.md), which names the test that replaced the expected failure.
