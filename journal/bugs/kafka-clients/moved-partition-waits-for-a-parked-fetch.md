# A moved partition waited for a parked fetch

- **Found by:** Kafka's real consumer in the simulator. Commits resumed 230 ms after a zone's loss, but a delivery took 705 ms. A planned move delayed one by 270 ms.
- **Cause:** the consumer validates its position at the new leader, which ends its parked fetch there. It sends the next fetch at once, still without the moved partition.
  That fetch waited for `fetch.max.wait.ms` or for another partition's record.
- **Fix:** the first fetch after an `OffsetForLeaderEpoch` on a connection does not wait. The same two faults now take 226 and 25 ms.
- **Test:** `StockConsumerFailoverTest.readsAMovedPartitionWhileTheSuccessorsOtherPartitionsAreIdle`.
