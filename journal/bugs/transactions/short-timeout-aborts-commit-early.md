# A commit with a short timeout was aborted after blocking for 1 s

- **Found by:** an independent tester's history check.
- **Showed:** with `transaction.timeout.ms=8000` and a broker isolated for 2 s, 28 of 1,400 `commitTransaction` calls were `TIMED_OUT` within 4 s. The answers were true and final, but the blocking timeout is 10 s.
- **Cause:** a partition took every vote with under 10 s left for an attempt of `commitRecords`, which may be aborted after 1 s because it is retried.
- **Fix:** a client sends every attempt as a `RetriableWrite`, not only the first. A later one has no `firstGroupId`, so brokers of 0.4 treat it as before, and no format changes.
  The guess remains only below wire version 5 or cluster version 4, where some attempts are unmarked.
- **Rejected:** reporting at least 10 s for other commits would let them outlast their timeout on the partitions. Removing the 1 s would make readers wait for a stalled attempt's whole call.
- **Tests:** `BlockingTimeoutTest.stalledCommitWithAShortTimeoutBlocksOthersAndCommits` and `stalledSecondAttemptReleasesReadersAfterOneSecondToo`.
  `BrokerFailoverTest` delays only first attempts, and now recognizes them by their `firstGroupId`.
