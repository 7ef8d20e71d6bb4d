# A slow listener never committed

- **Found by:** an independent tester of the clients and connectors.
- **Showed:** a listener that worked for longer than `transaction.timeout.ms` before its first send was called ten times, and its order was skipped.
- **Cause:** `VerdictKafkaProducer` counted the timeout from `beginTransaction`. Kafka counts it from the first write.
- **Fix:** it suspends the timeout until the first record, offset or commit call. Before those, the transaction blocks no reader.
- **Test:** `VerdictKafkaProducerIT.countsTheTimeoutFromTheFirstRecord`.
