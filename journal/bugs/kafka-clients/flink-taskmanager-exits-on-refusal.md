# Open: a controller outage is a fatal error for Flink's TaskManager

- **Found by:** an independent tester of the clients.
- **Shows:** after an outage of 12 s or more, the TaskManager can log a fatal error. The output had no duplicates.
- **Cause:** the refusal of a batch fails the task. Its `close` then throws, for another refused batch or because the abort exceeds `max.block.ms`, and Flink treats that as fatal.
- **Not tried:** letting Flink's batches wait, as Connect's do. Its writer has the Java client's default `client.id`, and a `transactional.id` such as `sink-0-1`, which any application may use.
  Those applications would lose their prompt refusals, and the task would still fail at `delivery.timeout.ms`.
- **Test:** `RegisteredTransactionTest.flinkWriterRetriesWithoutAQuorum`, expected to fail. It shows the refusal, not Flink's reaction.
