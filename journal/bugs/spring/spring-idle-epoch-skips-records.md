# A Spring listener dropped a poll after an idle hour

- **Found by:** an independent tester of the clients.
- **Showed:** after the cluster had closed its producer as idle, the orders of the next poll had no output.
- **Cause:** every abort as `FENCED` became `ProducerFencedException`, also for an epoch that the cluster closed itself. Spring then skips the rest of the poll, and other Kafka code shuts down.
- **Fix:** `PendingSends` waits for the result of the reopen (`Transaction.awaitFencing`), and reports a fencing only if that was refused.
- **Cost:** a fenced commit takes one more round trip.
- **Test:** `VerdictKafkaProducerTest.doesNotReportAnEpochThatTheClusterClosedAsFencing`.
