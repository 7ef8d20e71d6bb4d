# A commit with a short timeout is aborted after blocking for 1 s (open)

- **Found by:** an independent tester's history check.
- **Shows:** with `transaction.timeout.ms=8000` and a broker isolated for 2 s, 28 of 1,400 `commitTransaction` calls were `TIMED_OUT` within 4 s. The answers were true and final, but the blocking timeout is 10 s.
- **Cause:** `PartitionTransaction.isCommitAttempt` takes every vote with under 10 s left for an attempt of `commitRecords`, which may be aborted after 1 s because it is retried.
- **No fix was built.** The producer must mark retried attempts, which changes the write's message. Reporting at least 10 s for other commits would let them outlast their timeout on the partitions.
  Removing the 1 s would make readers wait for a stalled attempt's whole call.
- **Test:** `BlockingTimeoutTest.stalledCommitWithAShortTimeoutBlocksOthersAndCommits`, expected to fail.
