# With `fixTxOffsets`, a shutdown or an `Error` committed the offsets of unprocessed records

- **Found by:** an independent tester of [the fix for dropped polls](spring-skips-poll-after-exception.md).
- **Showed:** a SIGTERM during a poll skipped 10 of 21 orders, and a listener's `NoClassDefFoundError` skipped 6.
- **Cause:** a closing consumer revokes its partitions, and the container then commits their positions. That fix had covered only its own stop, by a seek to offset 0.
- **Fix:** once the consumer is closing, `PollGuard` answers that one caller's `position` with 0, so nothing is committed. This replaces the seek, which an application's rebalance listener could see, and the refusal of `stopImmediate`.
- **Cost:** a stopped group can keep a lag of its trailing markers until it starts again.
- **Test:** `PollGuardTest.commitsNoUnprocessedRecordWhenItStopsWithFixTxOffsets`.
