# A dead native producer kept its offsets pending

- **Found by:** comparing the guarantees with the client guide.
- **Showed:** a transaction with only consumer offsets stayed open until `transaction.timeout.ms`, not for 2 s, and the group's next consumer waited.
- **Cause:** native and stock offsets were the same kind of entry, so `TransactionMonitor` watched no producer for them.
- **Fix:** from cluster version 3 they are `KEYED_NATIVE` writes, which snapshots also record. Clients already ping that partition's leader.
  A flag in the leader's memory was rejected, because a failover would lose it.
- **Cost:** a kind of entry and a snapshot field.
- **Tests:** `TransactionalOffsetTest.abortsTheOffsetsOfASilentNativeProducer`; `keepsTheOffsetsOfANativeProducerWhoseCommitIsDelayed` guards against a wrong abort.
