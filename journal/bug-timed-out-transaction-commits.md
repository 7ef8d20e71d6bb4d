# Partly open: a transaction committed long after its timeout

- **Found by:** an independent tester of the core.
- **Showed:** a producer called commit while its gateway was paused, and crashed. The status was `OPEN` for 40 s, and the transaction committed when the gateway resumed, 35 s after its timeout. No final answer changed, and no reader waited.
- **Cause:** only the producer and the partitions enforce the timeout, and a write carries the remaining time, which restarts when it arrives.
- **Fix:** a gateway that was paused for over 5 s closes its producers' connections instead of forwarding what they sent meanwhile.
- **Still open:** the same delay in the network or in a relay, and the status `OPEN` of a transaction that sent nothing. A fix needs a deadline in the shard's log time on every write and vote, since the votes alone can commit. That was not built: a deadline from a delayed log time would abort live transactions.
- **Test:** `GatewayChangeTest.resumedGatewayForwardsNoCommitThatOutlivedItsTimeout`, and `commitThatTheNetworkDelayedBeyondItsTimeoutAborts`, expected to fail.
