loss

# Deleting an output topic makes a Spring listener skip its current record

- **Promises:** I5 (a missing output topic stops the container, and a restart continues with the same record), I4, I2.
- **Trigger:** an output topic is deleted while a transactional listener's transaction has written to it. The application's `DefaultErrorHandler` has no retries, as is usual with a dead-letter recoverer. With Spring's ten attempts, the second attempt stops the container instead.
- **Expected:** the container stops, and continues with that order once the topic exists again.
- **Observed:** the error handler gets `InvalidRecordException: A topic with flushed records of the transaction was deleted`, and the order's offset commits without its output in any topic. Only the next record stops the container.
- **Cause:** `TransactionDriver.failWrite` sets `hasRejectedRecord` for every `REJECTED`, including `hasDeletedParticipant` and a pending write's `UNKNOWN_TOPIC`. Neither sets `hasMissingPartition`. `PendingSends.findRejection` therefore reports `InvalidRecordException`, which `ExternalFailures` counts as the record's own failure. By reading, a full sequence table's `LIMIT_EXCEEDED` (`PartitionLeader`, line 247) is classified in the same way, but that takes 200,000 producers.
- **Repeats:** 3 of 3 runs. `CONTROL=1`, which deletes the topic before the start, skips nothing.
