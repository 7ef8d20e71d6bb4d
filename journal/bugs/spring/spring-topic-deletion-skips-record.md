# Deleting an output topic made a listener skip its current record

- **Found by:** an independent tester of the Spring starter.
- **Showed:** an error handler without retries got an `InvalidRecordException`, and the order's offset committed without its output. Only the next record stopped the container.
- **Cause:** the client marked a transaction as lacking a partition only if the topic was missing before its first write. After a deletion, it reported a rejected record, which is the record's own failure.
- **Fix:** both ways in which a deletion aborts a transaction now mark it, so the container stops at that record.
- **Open:** a partition with 200,000 producers refuses another with the error of an oversized batch, which also counts as the record's failure. That was read, not run.
- **Test:** `TransactionTest.failsPendingWritesOfADeletedTopic`, `abortsAfterTheRecreationOfAFlushedTopic`.
