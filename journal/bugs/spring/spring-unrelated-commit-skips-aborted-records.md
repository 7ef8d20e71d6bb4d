# A Spring batch listener that names a record can skip aborted ones

- **Found by:** an independent reviewer of earlier fixes.
- **Showed:** 20 orders were lost if the call also committed an audit record, or ran its transaction on another thread. With one transaction per 15 records, 5 were.
- **Cause:** the starter cannot tell which input belongs to the aborted transaction, so it trusts the named record.
- **Attempts:** [the stack trace](spring-per-record-transactions-duplicate-batch.md) caused duplicates. The thread's transactions, which replaced it, miss these cases.
  Redelivering the whole batch if several sends aborted, unless the thread had committed once per earlier record, lost no order.
  It was reverted because it [repeated the commits of correct listeners](spring-redelivery-repeats-commits-without-limit.md).
- **Open:** an unrelated commit and an abort at the second record make the same calls as one transaction with two sends per record. No rule can be right for both.
- **Test:** `ListenerErrorHandlerTest.redeliversABatchWhoseTransactionAbortedOnAnotherThread`, expected to fail.

Release 0.4.0 [ends this](../../decisions/spring-listener-forms.md), and replaces the tests named here.
