# `txn latest` ignored a restore

- **Found by:** an independent tester of the operator's tools.
- **Showed:** it answered `COMMITTED`, for the previous transaction, where it had answered `ABORTED`.
- **Cause:** the shard reported the last stored decision of the last stored epoch.
- **Fix:** a native caller gets `OUTCOME_LOST` unless the id has an epoch from after the last loss. Kafka's
  DescribeTransactions gets no error, which could break a stream processor's recovery, but omits a withheld outcome.
- **Cost:** an id that was never used also gets `OUTCOME_LOST` after a loss.
- **Test:** `LossDeclarationTest.latestTransactionIsLostUntilItsIdOpensAgain`.
