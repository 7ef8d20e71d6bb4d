# `PollGuard` rewound to a poll that had already committed

- **Found by:** an independent tester of [that guard](spring-skips-poll-after-exception.md), before its release.
- **Showed:** with `fixTxOffsets`, an offline partition and a `pause()`, two orders were charged twice.
- **Cause:** the guard replaced its offsets only when a poll returned. Spring turns a poll's `WakeupException` into an empty result, so the next failure found those of the previous poll.
- **Fix:** every poll clears them first.
- **Test:** `PollGuardTest.rewindsOnlyAnUnprocessedPollIfAPositionTimesOut`.
