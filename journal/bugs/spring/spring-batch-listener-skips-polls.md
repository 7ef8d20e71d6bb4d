# A Spring Boot 4 batch listener lost every poll that was rolled back

- **Found by:** an independent tester of the clients.
- **Showed:** with two of three controllers paused for 12 s, 32 of 150 orders never reached the output.
- **Cause:** for a listener that takes `ConsumerRecords`, Spring Kafka 4 passes an empty record list to the rollback processor, which then seeks nothing.
- **Fix:** `VerdictAfterRollbackProcessor.processBatch` builds the list from the poll.
- **Test:** `ListenerRollbackTest.seeksBackInABatchWithoutARecordList`.
