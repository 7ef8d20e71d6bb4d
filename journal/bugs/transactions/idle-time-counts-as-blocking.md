# Idle time counted toward the blocking timeout

An independent tester kept a transaction open for 12 s on a quiet partition. It was aborted 4 s after it began to block, not 10 s.
`BlockingTimeouts` took all the time from its first write to its latest offsets as time spent deferred.

Each replica now adds up the durations of a transaction's deferrals. The sum is not in snapshots, so no format changed.

Test: `DeferralTest.onlyDeferredTimeCountsTowardTheBlockingTimeout`.
