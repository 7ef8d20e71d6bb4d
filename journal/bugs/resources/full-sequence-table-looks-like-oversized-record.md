# A full sequence table looked like an oversized record

- **Found by:** a developer of the Spring starter, by reading.
- **Showed:** only in the test. At 200,000 producers in one partition, a new producer's transactional write got `LIMIT_EXCEEDED`. The client reports that as an oversized record, which an error handler may skip.
- **Cause:** a temporary shortage had a permanent error.
- **Fix:** it is `OVERLOADED`, as for the budget `SEQUENCES`.
- **Cost:** none.
- **Test:** `PartitionMemoryTest.fullSequenceTableRefusesANewProducerRetriably`.
