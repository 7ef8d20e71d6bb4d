# A full disk or a send's timeout counted as a Spring listener's own failure

- **Found by:** a reviewer's lead, which the starter's fixer reproduced.
- **Showed:** while a broker was paused, `send().get(timeout)` sent an order to the recoverer of a handler without retries. The default ten attempts sufficed, because the client aborted after four.
  `DISK_FULL` from opening a producer skipped a record in a unit test.
- **Cause:** of an open's failures only timeouts were classified as the cluster's, and a future's `TimeoutException` has no cause.
- **Fix:** every retriable failure of an open is redelivered, and so is a timeout while the thread's transaction has an unacknowledged write.
  A first version blocked a partition for a record with a missing topic, whose write waits for metadata. `Transaction.hasMissingPartition` excludes that.
- **Test:** `ListenerErrorHandlerTest.skipsARecordOnlyIfOpeningAProducerCannotBeRetried`, `skipsARecordAfterTimeoutsOnlyWithoutAnUnconfirmedWrite`, `VerdictKafkaProducerIT.reportsAMissingPartitionAlsoAfterAnAbort`.
