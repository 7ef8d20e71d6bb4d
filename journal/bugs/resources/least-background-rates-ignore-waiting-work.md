# On a busy disk, two lagging replicas never caught up, and bulk writes timed out

- **Found by:** an independent tester, by reading [the pacing rules](../../decisions/disk-queue.md).
- **Showed:** only in simulated time, with a disk that stays busy. Two replicas of a partition with 4 MiB/s of appends got 6 MiB/s together. A full bulk queue had drained 100 of its 127 batches after 25 s, and so needed 32 s.
- **Cause:** the least catch-up rate assumed one lagging replica per group, whereas five replicas or a move allow two that no quorum waits for.
  The least bulk rate counts producers, and those without an id count as one per partition. Three default producers of that kind fill the queue.
- **Fix:** the catch-up's least rate is multiplied by the most destinations for which one group has queued reads (`CatchUpThrottle`). Every 6 MiB of queued bulk writes count as at least one producer, so a full queue drains in about 21 s (`BulkWriteQueue`).
- **Cost:** in those two cases, the background work takes more of a busy disk from the commits.
- **Limit:** the new replicas of a move also share three times the commits' rate on a busy event loop. Three of them for one partition would not gain on its log until the loop has spare capacity.
- **Tests:** `CatchUpThrottleTest.twoReplicasOfOnePartitionBothGainOnTheLog`, `BulkWriteQueueTest`.
