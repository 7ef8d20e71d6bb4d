# A send never completed after an interrupted flush

- **Found by:** an independent tester of the clients.
- **Showed:** a `VerdictKafkaProducer` send was incomplete after four times the transaction timeout.
- **Cause:** `flush` cancelled the linger timer and completed the sends on the caller's thread.
- **Fix:** the scheduler writes and completes them, and `flush` only waits.
- **Test:** `VerdictKafkaProducerTest.completesASendAfterAnInterruptedFlush`.
