# An error handler could not recover the record of a `@Transactional` listener

- **Found by:** a reviewer's lead, which the starter's fixer reproduced.
- **Showed:** in a transactional container, an invalid order blocked its partition. With a handler without retries, the order was skipped and its dead letter lost.
- **Cause:** the listener's exception marks the container's transaction as rollback-only, and the handler ran inside it. Alternating exceptions reset the rollback processor's count.
- **Fix:** `RecoveryTransactions` runs the handler in a new transaction with the record's offset, and the rollback processor does not seek to that record.
  Only skipping it would lose the dead letter. Batch listeners and other rollback processors keep Spring's behavior.
- **Cost:** a second producer for each thread with such a failure.
- **Test:** `ListenerErrorHandlerTest.commitsARecoveryAlthoughTheContainersTransactionIsRollbackOnly`, `redeliversARecordWhoseRecoveryAborted`.
