loss

# AtMostOnceConsumer skips records after it loses its partitions

- **Promises:** I13 ("every record is processed, reconciled or both", through pauses and rebalances), N15 (kafka-clients 3.9 to 4.4).
- **Trigger:** `group.protocol=consumer` with kafka-clients 4.2.0 or 4.2.1, and no fault in the cluster. One slow call exceeds `max.poll.interval.ms` while records are queued and more have been prefetched. The manual's loop suffices: in 3 of 5 runs, `processRecords` threw nothing.
- **Expected:** the queued records are delivered again after the rejoin.
- **Observed:** 99 orders are never passed to `processRecord` or `reconcileRecord`. The group's offset and `GROUP.completed` pass them, so by the stored range a replay skips them too.
- **Cause:** the poll that runs `onPartitionsLost` can still return prefetched records of the lost partition. Kafka has closed that race since (KAFKA-20321), and for a plain consumer it only repeats records. Verdict turns it into a loss:
  1. `releasePartitions` has dropped the queued deliveries, `progress` and `topicIds`.
  2. `CompletedRanges.admitRecords` finds no earlier topic id, and calls `source.seek(partition, firstOffset)`. If the member has rejoined in the background by then, that seek replaces the new assignment's position. Otherwise it throws `IllegalStateException: No current assignment` after `topicIds.put`, and the next call admits the stale records.
  3. Either way, `new ReadProgress(groupOffset)` assumes "Only aborted or deleted records lie between the group's offset and the first record", so the dropped deliveries count as complete.
  4. The range is written to `GROUP.completed`, which no membership fences, and the next owner skips it.
- **Fix hint:** discard polled records of a partition between its revocation and its next `onPartitionsAssigned`. Never seek to them.
- **Repeats:** 4 of 4 runs on 4.2.0 and one on 4.2.1, after 2 to 9 slow calls. 4.1.1 skipped nothing in 25 rounds, and 4.4.0 nothing in 5. `CONTROL=1` skipped nothing in 25 rounds.
