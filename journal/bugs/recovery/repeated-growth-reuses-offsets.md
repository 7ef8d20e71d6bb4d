# A partition that was added again after a restore reused offsets (partly open)

- **Found by:** a reviewer of [an earlier fix](restore-reuses-offsets.md), by reading.
- **Showed:** in the simulator, a topic grew after the backup, and again after the restore. The new partition started at offset 0 and epoch 1 under the same topic id, so nothing told a reader that its stored offset was from a lost log.
- **Cause:** only the partitions in the surviving metadata skipped epochs and offsets.
- **Fix:** once a topic's epochs have been skipped, its new partitions start at its lowest epoch, which gives them the offset gap.
- **Cost:** such partitions start at about 1.8e15. So do those of a topic whose every partition has had 10,000 leaders.
- **Open:** a topic that is created again starts at 0. It has a new topic id, as after any deletion. Nothing that survives names the lost topics, so a gap would have to apply to every future topic.
- **Failed attempt:** a restore or a recovery raised the first epoch of every future partition, which gave each the gap. ListOffsets reported the gap's end as the earliest offset, for readers that advance by fixed offset ranges. The test passed, but a reviewer found two regressions.
  sarama reset a committed offset below the earliest one, and skipped records. Kafka Streams could not scale out with an empty changelog. Since the gap affects every new topic of a cluster that was ever restored, the attempt was undone.
- **Not built:** a gap that is logged only with the first write would spare an empty changelog, but not a reader that advances by fixed offset ranges from offset 0.
  A gap only in the topics that are created before the loss is acknowledged would confine the regressions. It needs that acknowledgement in the metadata log, and still misses a topic that is created again later.
- **Test:** `RestoredMetadataTest.repeatedGrowthReusesNoOffsetOrEpochOfALostPartition`; `recreatedTopicReusesNoOffsetOfALostRecord` is expected to fail.
