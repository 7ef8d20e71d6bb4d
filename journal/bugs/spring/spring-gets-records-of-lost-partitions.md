# A listener got the prefetched records of lost partitions, and committed some twice

- **Found by:** an independent tester of [the coordinator's fix](../groups/departed-member-commits-prefetched-input.md).
- **Showed:** with kafka-clients 4.2.0, `group.protocol=consumer` and repeated poll timeouts, 2 of 9 runs had duplicates.
- **Cause:** after `onPartitionsLost`, that client clears its assignment on the background thread, while the poll continues and returns buffered records (KAFKA-20321). The member rejoins, and Spring reads the new epoch at the commit.
- **Fix:** the starter wraps each container's rebalance listener, and pauses the lost partitions inside that callback (`LostPartitionPauser`). No position advances, so nothing can be skipped, and the cleared assignment ends the pause.
  A transactional container with that protocol stops at its start if the application has replaced the wrapper.
- **Rejected:** dropping the records in a proxy of the consumer, which would change the type of every consumer of the factory.
- **Why not in the coordinator:** a second refusal would permanently block an application that rewinds by resubscribing and then seeks, whose requests are the same. Refusing only offsets below the group's would pass a stale batch that ends above them.
- **Result:** `spring-gets-records-of-lost-partitions` counts the records themselves. In one run each with 121 poll timeouts, the listener got 15 before the fix, and none after it.
- **Cost:** none.
- **Test:** `LostPartitionPauserTest`.
