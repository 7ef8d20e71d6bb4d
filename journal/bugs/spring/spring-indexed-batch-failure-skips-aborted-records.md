# The input of an aborted `@Transactional` batch was committed

- **Found by:** an independent reviewer of the Spring starter's fixes.
- **Showed:** a listener named record 20 in a `BatchListenerFailedException`, and orders 0 to 19 never reached the output.
- **Cause:** the offsets before the named record were committed, although their output was in the aborted transaction.
- **Fix:** after a cluster failure, the whole batch is redelivered if the call began a transaction and committed none.
  Always doing so would repeat the records of a listener with one transaction for each.
- **Test:** `ListenerErrorHandlerTest.redeliversTheRecordsBeforeANamedOneUnlessATransactionCommitted`.
