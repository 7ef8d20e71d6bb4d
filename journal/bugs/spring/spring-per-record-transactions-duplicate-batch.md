# A batch listener with one transaction per record committed records twice

- **Found by:** a second independent reviewer of the Spring starter's fixes.
- **Showed:** after an abort at order 20, orders 0 to 19 were committed again. No release had this bug.
- **Cause:** [an earlier fix](spring-indexed-batch-failure-skips-aborted-records.md) took any transaction in the exception's stack trace for one around the whole batch.
- **Fix:** `ListenerCall` records whether the call began and committed a transaction.
- **Test:** `ListenerErrorHandlerTest.redeliversTheRecordsBeforeANamedOneUnlessATransactionCommitted`.
