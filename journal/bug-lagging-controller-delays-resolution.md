# A quorum waited for a rate-limited catch-up

- **Found by:** an independent tester.
- **Showed:** a resolution took 14.5 s after a lagging controller had completed a majority.
- **Cause:** `catch.up.rate.mib` also limited the reads that the quorum waited for.
- **Fix:** such reads of a shard or the metadata log bypass the limit. Those of partitions stay limited, since thousands can be urgent at once.
- **Cost:** the transfer itself remains: a backlog that disks and network cannot move in 10 s still delays answers.
- **Test:** `LaggingQuorumTest.catchUpOfAShardQuorumIgnoresTheRateLimit`.
- **Still open:** `SlowRecoveryTest.resolvesInTimeWithALargeControllerBacklog`, expected to fail, shows that cost: 30 s at a limited transfer rate. An abort is final only once a majority stores it, and a log has no gaps, so no change was tried.
