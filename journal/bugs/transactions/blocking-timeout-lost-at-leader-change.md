# A new leader neither deferred nor aborted the blocker of a quiet partition

An independent tester changed a partition's leader while an open transaction held back a committed record. After 45 s the record was still undelivered.
A leader knew only of the batches that had committed in its own epoch, so it saw nothing blocked.

Every replica now tracks them in `PartitionState`, and a new leader starts from that. Deriving them from the sequence table was rejected: it lacks plain
writes, and a commit that precedes its producer's open write. Snapshots are unchanged. The timeout restarts at the new leader.

Tests: `DeferralTest.newLeaderAbortsAnImmovableBlockerOfAQuietPartition` and `newLeaderDefersTheBlockerOfAnEarlierPlainWrite`.
