# After it lost its partitions, the consumer skipped records

- **Found by:** an independent tester of `AtMostOnceConsumer`.
- **Showed:** with `group.protocol=consumer` and kafka-clients 4.2.0, a call exceeded `max.poll.interval.ms`. 99 orders were neither processed nor reconciled.
- **Cause:** the poll that reports the loss can still return prefetched records. The consumer had dropped its queue, and sought to the first of those records.
  It then took the offsets since the group's for those of aborted records.
- **Fix:** records and deserialization failures of a partition are ignored between its revocation and its next assignment.
- **Test:** `AtMostOnceConsumerTest.ignoresThePrefetchedRecordsOfALostPartition`.
