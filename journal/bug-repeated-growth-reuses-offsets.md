# A partition that was added again after a restore reused offsets

- **Found by:** a reviewer of [an earlier fix](bug-restore-reuses-offsets.md), by reading.
- **Showed:** in the simulator, a topic grew after the backup, and again after the restore. The new partition started at offset 0 and epoch 1 under the same topic id, so nothing told a reader that its stored offset was from a lost log.
- **Cause:** only the partitions in the surviving metadata skipped epochs and offsets.
- **Fix:** once a topic's epochs have been skipped, its new partitions start at its lowest epoch, which gives them the offset gap.
- **Cost:** such partitions start at about 1.8e15. So do those of a topic whose every partition has had 10,000 leaders.
- **Second fix:** a lost topic that was created again also started at 0. Nothing that survives names the lost topics, so a restore and a recovery of the metadata log raise the first epoch of every future partition (`SetFirstLeaderEpoch`).
  To Java clients, ListOffsets reports the end of a gap at the log start as the earliest offset, so a new reader that advances by fixed offset ranges does not stall. A fetch inside the gap still succeeds.
  Other clients got that offset too at first, and a reviewer showed that sarama then resets a committed offset in the gap and skips records.
- **Its cost:** a metadata change of cluster version 3. No later topic of that cluster starts at offset 0.
- **Test:** `RestoredMetadataTest`: `repeatedGrowthReusesNoOffsetOrEpochOfALostPartition`, `recreatedTopicReusesNoOffsetOfALostRecord`; `MetadataRecoveryTest.recreatedTopicReusesNoOffsetOfTheLostTopic`; `OffsetQueryTest.earliestOffsetFollowsAGapAtTheLogStart`.
  `MetadataRecoveryTest.keepsLostTopicApartFromNewTopics` now shows an empty topic by a log that is only a gap, instead of by end offset 0.
