# With 25 or more brokers, the first copy fell behind forever

- **Found by:** an independent tester of the backups.
- **Showed:** the missing entries grew in every round.
- **Cause:** 12 nodes are copied at a time for 5 s each, so a round took over 15 s. After 15 s between two cuts, `BacklogLimiter` exempted no new entries from the rate.
- **Fix:** only the time between two rounds counts.
- **Cost:** none.
- **Test:** `BackupScaleTest`.
