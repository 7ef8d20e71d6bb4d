# A test expected Kafka metadata to list a slow broker

- **Found by:** a CI run on an overloaded machine.
- **Showed:** `VerdictKafkaProducerIT.reportsOnlyFinalOffsets` failed, because its expected replicas had no address for one broker. The actual ones were right.
- **Cause:** the test. It took the expected replicas from a Kafka consumer's cached metadata, which by design omits a broker that counts as failed or slow.
- **Fix and test:** it expects the id, address and rack of all three brokers from their configuration files.
