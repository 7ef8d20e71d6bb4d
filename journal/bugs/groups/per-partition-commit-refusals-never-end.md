# Offset commits with one call per partition were refused indefinitely

- **Found by:** an independent reviewer of earlier fixes. No release had this bug.
- **Showed:** 30 of 45 librdkafka consumers still got `COORDINATOR_LOAD_IN_PROGRESS` for unchanged offsets 20 s after their last transaction.
- **Cause:** [a commit of the stored offset was refused](stored-offset-commit-undone-by-earlier-retry.md) while any other retry was due, so two partitions kept each other refused.
- **Fix:** `RefusedOffsets` limits that to a refusal with another value for one of the same offsets.
- **Cost:** up to 1,024 entries for a connection with recent refusals. Beyond that, any other retry counts.
- **Test:** `PipelinedCommitTest.commitOfTheStoredOffsetSucceedsWhileAnotherPartitionsRetryIsDue`.
