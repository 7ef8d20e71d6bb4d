# A deleted topic returned as `__recovered-N`

- **Found by:** reading, as the limit of [an earlier fix](recovered-topic-loses-moved-replica.md). An independent tester confirmed it on real processes.
- **Showed:** in the simulator, a topic was deleted after `recover` while a partition waited for a broker. Its records reappeared in `__recovered-1`.
- **Cause:** the deletion left the group id unlocated, so its replicas looked like those of a lost topic.
- **Fix:** the deletion clears that mark, at no cost.
- **Test:** `MetadataRecoveryTest.deletedTopicWithAnUnlocatedPartitionStaysDeleted`.
