# A listener got the prefetched records of lost partitions, and committed some twice

- **Found by:** an independent tester of [the coordinator's fix](../groups/departed-member-commits-prefetched-input.md).
- **Showed:** with kafka-clients 4.2.0, `group.protocol=consumer` and repeated poll timeouts, 2 of 9 runs had duplicates.
- **Cause:** after `onPartitionsLost`, that client clears its assignment on the background thread, while the poll continues and returns buffered records (KAFKA-20321). The member rejoins, and Spring reads the new epoch at the commit.
- **Fix:** the starter wraps each container's rebalance listener, and pauses the lost partitions inside that callback (`LostPartitionPauser`). No position advances, so nothing can be skipped, and the cleared assignment ends the pause.
  A transactional container with that protocol stops at its start if the application has replaced the wrapper.
- **Rejected:** dropping the records in a proxy of the consumer, which would change the type of every consumer of the factory.
- **Why not in the coordinator:** a second refusal would permanently block an application that rewinds by resubscribing and then seeks, whose requests are the same. Refusing only offsets below the group's would pass a stale batch that ends above them.
- **Result:** `spring-gets-records-of-lost-partitions` counts the records themselves. The listener got 15, 65 and 41 in three runs before the fix, and none in five runs with 821 poll timeouts after it. The classic protocol and kafka-clients 4.4.0 pass too.
- **A lead:** one run before the fix also skipped an order. Its log has one poll that threw "A metric named ... already exists" from `FetchCollector`, probably after it had advanced the position. That looks like the same race in kafka-clients 4.2, and no run with the fix showed it.
  The starter does not rewind after a failed poll. With 4.4.0, the script's consumers can wait 60 s in `position()` after a poll timeout, with or without the fix.
- **Cost:** none.
- **Test:** `LostPartitionPauserTest`.
