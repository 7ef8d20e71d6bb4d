# A Spring batch listener that names a record can skip aborted ones (partly open)

- **Found by:** an independent reviewer of earlier fixes.
- **Showed:** 20 orders were lost if the call also committed an audit record, or ran its transaction on another thread. With one transaction per 15 records, 5 were.
- **Cause:** the starter cannot tell which input belongs to the aborted transaction, so it trusts the named record.
- **Attempts:** [the stack trace](bug-spring-per-record-transactions-duplicate-batch.md) caused duplicates. The thread's transactions, which replaced it, miss these cases.
- **Fix:** the whole batch is redelivered if several sends aborted, unless the listener's thread committed once for each earlier record. None of the three cases loses an order.
- **Cost:** with one transaction per 15 records, 15 orders commit twice. Records also repeat if each has a transaction with several sends, and some have none, or another thread runs them.
- **Open:** an unrelated commit and an abort at the second record make the same calls as one transaction with two sends per record. No rule can be right for both.
- **Test:** `ListenerErrorHandlerTest.redeliversABatchWhoseTransactionAbortedOnAnotherThread` and `AbortedOutputTest`, of which two cases are expected to fail..
