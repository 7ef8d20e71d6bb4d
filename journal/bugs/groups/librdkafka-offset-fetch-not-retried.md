# A librdkafka consumer read nothing after a change of coordinator

- **Found by:** a stress run of restarting members and pausing brokers.
- **Showed:** the coordinator changed between a member's SyncGroup and its OffsetFetch. The member reported one error, kept its partitions and read nothing. A `cooperative-sticky` member then hung in its next revocation, and never rejoined.
- **Cause:** after `NOT_COORDINATOR` or `COORDINATOR_NOT_AVAILABLE`, librdkafka 2.14 looks up the coordinator, but does not repeat that fetch, and waits for its result indefinitely. Kafka sends the same errors, but was not run.
- **Fix:** librdkafka's OffsetFetch for named topics gets `KAFKA_STORAGE_ERROR` instead, after which it does both.
- **Cost:** its admin client gets that code too, if it names partitions. Before 2.17 it crashes on this code and on the two replaced ones alike, because it looks up the coordinator of a consumer group that it lacks (librdkafka #5611).
- **Not covered, by analysis:** librdkafka repeats no failed fetch if its assignment has changed since it sent it.
- **Test:** `CoordinatorChangeTest.answersOffsetFetchAtPreviousCoordinatorWithAnErrorThatTheClientRetries`. A real consumer whose coordinator pauses at the assignment reads 6 of 6 records instead of none.
