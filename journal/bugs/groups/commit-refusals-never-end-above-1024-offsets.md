# Commits of over 1,024 unchanged offsets can be refused indefinitely

Release 0.4.0 [replaces this mechanism](../../decisions/offset-commits.md). The rest describes release 0.3.0.

- **Found by:** an independent reviewer of [the fix for fewer offsets](per-partition-commit-refusals-never-end.md).
- **Showed:** 3 of 8 librdkafka consumers with 1,200 partitions, in two calls each, got `COORDINATOR_LOAD_IN_PROGRESS` until the run ended. None with 1,000 did.
- **Cause:** beyond the capacity of `RefusedOffsets`, any other retry counts as a conflict, so the two calls keep each other refused.
- **Fix:** none was built. The capacity bounds each connection's heap, so a higher one needs a budget for the whole node.
- **Test:** `RefusedOffsetsTest.reportsOnlyARefusalWithAnotherValueAmong2000Partitions`, expected to fail.
