wrong answer

# A transactional Spring listener commits records twice after it loses its partitions

- **Promises:** I2 (exactly once in a transactional container), K7 (offsets of a member that has lost its partitions are refused), N15 (kafka-clients 3.9 to 4.4).
- **Trigger:** `group.protocol=consumer` with kafka-clients 4.2.0, two consumers, and no fault in the cluster. One listener call exceeds `max.poll.interval.ms`, and the next takes 2.5 s.
- **Expected:** each order has one committed output.
- **Observed:** 7 to 12 orders have two.
- **Cause:** the poll that runs `onPartitionsLost` can still return prefetched records of a lost partition (KAFKA-20321, as in `at-most-once-skips-records-after-lost-partitions`). The other member has already committed them. The consumer rejoins in the background while the listener handles such a record, and gets the partition back. Spring reads `groupMetadata()` at the commit, so the offset carries the new epoch. The coordinator accepts it, which moves the group's offset back, and the later records are processed again too. This sequence is inferred from the application's log.
  `Rejoin` exists to refuse such offsets, but `PartitionOwnership.trackDeparture` assumes that "A member that left rejoins only in a poll", so `Kind.DEPARTED` starts with `mayHaveStaleInput = false`.
- **Fix hint:** validate a departed member's first transaction like a fenced one's, or have the starter refuse offsets of a partition between its loss and its next `onPartitionsAssigned`. The race is the Kafka client's, and was not compared with Apache Kafka. The manual lists no such limit.
- **Repeats:** 3 of 3 runs, after 5 to 8 poll timeouts. `CONTROL=1` had no duplicate in 50 poll timeouts, and kafka-clients 4.4.0 none in 24.
