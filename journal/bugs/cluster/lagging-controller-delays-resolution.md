# A quorum waited for a rate-limited catch-up

- **Found by:** an independent tester.
- **Showed:** a resolution took 14.5 s after a lagging controller had completed a majority.
- **Cause:** `catch.up.rate.mib` also limited the reads that the quorum waited for.
- **Fix:** such reads of a shard or the metadata log bypass the limit. Those of partitions stay limited, since thousands can be urgent at once.
- **Cost:** the transfer itself remains: a backlog that disks and network cannot move in 10 s still delays answers.
- **Test:** `LaggingQuorumTest.catchUpOfAShardQuorumIgnoresTheRateLimit`.
- **Still open:** `SlowRecoveryTest.resolvesInTimeWithALargeControllerBacklog`, expected to fail, shows that cost: 30 s at a limited transfer rate. An abort is final only once a majority stores it, and a log has no gaps.
- **Tried, and not kept:** a leader whose quorum waits for a follower that lacks over 256 entries sends it a current snapshot instead. The test then resolved in 1.4 s, but only because it delays entries and not
  snapshots. A shard's snapshot includes its store, which grows by 125 GB a day at 40,000 commits/s over all shards, while the log that it would replace has at most 256 MiB by default.
- **Not tried:** storing aborts on a majority outside the log. Every new leader would have to collect them before it commits anything, which is another commit protocol.
- **Designed, and not built:** the lagging voter stores the entries after the leader's commit index in a second log, and acknowledges those first. Its vote must then use that log's end, although it cannot lead.
  If the leader fails next, the third replica has the prefix and this one the suffix, so neither can win: a candidate must fetch an unbounded suffix from a voter. Evidence reads, checkpoints, backups and `verdict recover`
  would all have to know the second log. Installing the snapshot first, and copying the keys afterwards, has the same deadlock, and leaves a store that reports used keys as unused if any reader overlooks its state.
