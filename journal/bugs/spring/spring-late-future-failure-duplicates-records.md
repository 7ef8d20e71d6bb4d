# A future that failed after its redelivery made Spring commit records twice

- **Found by:** an independent reviewer of the Spring starter's fixes.
- **Showed:** a listener in a transactional container returned a future of its send and of a 5 s call. After an abort, 60 orders had up to 318 duplicates.
- **Cause:** the rollback redelivered the record. The first attempt's future failed after that had committed, and the error handler redelivered the record again.
- **Fix:** each of the starter's seeks marks its `ConsumerRecord` instances as superseded, in a weak set. The handler ignores a cluster failure of such a record's future.
  Ignoring every failed future of a transactional container would skip those with a transaction of their own.
- **Limit:** a record that an interceptor replaces by a copy may not be recognized.
- **Test:** `ListenerErrorHandlerTest.ignoresAFutureThatFailsAfterItsRecordsRedelivery`, `redeliversAFailedFutureWhoseContainerTransactionCommitted`.
