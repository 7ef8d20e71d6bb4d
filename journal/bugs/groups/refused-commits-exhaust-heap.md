# Refused offset commits exhausted the heap

- **Found by:** an independent tester of the broker fixes.
- **Showed:** a broker of 384 MiB stopped after about 100,000 commits for new groups that [the limit](offsets-limit-exceeds-heap.md) had refused.
- **Cause:** Kafka's state machine creates the group in memory before it returns the records, and relies on a rollback.
- **Fix:** a refused step reverts to a snapshot.
- **Test:** `GroupLimitsTest.refusesGrowthOfExistingOffsets`.
