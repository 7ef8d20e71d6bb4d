# An idle restored changelog blocks Kafka Streams' scale-out (open)

- **Found by:** an independent tester of the operator's tools.
- **Showed:** after a restore, only one of two stores got new records. A second instance had no active task after 140 s.
- **Cause:** inferred from Streams' algorithm: a task's lag is the end offset minus the last restored record's, and the [offset gap](restore-reuses-offsets.md) lies between them.
- **Fix:** none was built. Without a gap in `*-changelog`, a checkpoint that follows lost records would [go undetected](restore-keeps-streams-state.md).
  Reporting the gap's start as the end offset would put it below the position of every consumer that has crossed the gap.
- **Test:** `RestoredMetadataTest.readerOfAnIdleRestoredPartitionHasAnAcceptableLag` is expected to fail. It checks that difference, and does not run Streams.
