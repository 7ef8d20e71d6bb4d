# A Java consumer of 3,300 topics never resumed from its offsets

- **Found by:** an independent tester of the limits.
- **Showed:** after a restart, the consumer received no record and no exception. The brokers logged "Request has at least 1100 elements".
- **Cause:** it validates its positions with one OffsetForLeaderEpoch request per broker. That request was limited to 1,000 topics, because colliding names make Kafka's hash tables slow.
  The client cannot split it, and retries it forever. Clients also fill Produce, AddPartitionsToTxn and Kafka Streams' DeleteRecords by themselves.
- **Fix:** those four requests may name 10,000 topics, which is the limit of a cluster. Their tables never grow, so collisions take quadratic and not cubic time.
  OffsetDelete and DescribeProducers keep their limit, since their callers choose the topics and get a timeout.
- **Cost:** a request with 10,000 colliding names then [occupied an event loop for 0.35 s](repeated-topic-names-stall-event-loop.md), which has since been fixed.
- **Test:** `CollidingKeysTest.answersARequestForTheLargestNumberOfTopics`.
