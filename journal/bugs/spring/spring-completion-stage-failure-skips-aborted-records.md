# An aborted batch's input was committed if another thread named the failed record

- **Found by:** a second independent reviewer of the Spring starter's fixes.
- **Showed:** orders 0 to 19 never reached the output.
- **Cause:** that thread's stack trace had no transaction.
- **Fix:** [the stack trace is no longer used](spring-per-record-transactions-duplicate-batch.md).
- **Test:** `ListenerErrorHandlerTest.redeliversTheRecordsBeforeANamedOneUnlessATransactionCommitted`.
