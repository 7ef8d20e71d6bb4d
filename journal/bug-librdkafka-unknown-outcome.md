# librdkafka can get a fatal error instead of an outcome (open)

Found by reading, with the other limits of [protocol V1](kafka-transactions-v1.md).

| Case | State |
|---|---|
| `txn latest` counts a repeated commit twice | [fixed](bug-txn-latest-reports-unwritten-commit.md) |
| `txn latest` misses an open transaction during elections | fixed, since [its writes are logged](bug-held-commit-loses-flink-checkpoint.md) |
| The abort of an unwritten transaction on a new connection is fatal | Open. It has the same bytes as an abort after a lost commit response, for which success would be a wrong answer. A logged AddPartitionsToTxn cannot tell them apart, since it may be a delayed copy |
| With `socket.max.fails` other than 1, a delayed request reaches a later transaction | Open. Both copies use one connection, and neither names its transaction |
| `send_offsets_to_transaction` hangs after `list_topics` | Open. The client sends no request that a broker could answer |

Test, expected to fail: `TransactionV1Test.abortOfAnUnwrittenTransactionSucceedsOnANewConnection`.
