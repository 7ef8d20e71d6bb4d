# A short rebalance timeout flooded the log

- **Found by:** reading.
- **Showed:** in the simulator, a silent static member with a rebalance timeout of 20 ms caused 249 errors in 5 s.
- **Cause:** Kafka's state machine logs an error and restarts that timeout until the member's session ends.
- **Fix:** JoinGroup raises the timeout to 1 s. Refusing it would break a setting that Kafka accepts.
- **Cost:** such a group waits up to 1 s for a member.
- **Test:** `RebalanceTimeoutTest`.
