other (a regression: without a fault or an overload, valid transactions that 0.4.0 commits are aborted from some time on)

# A light, steady load of slow transactions is aborted once the burst of deferrals is used up

- **Promise:** G15 and G16. docs/architecture.md limits deferrals "to keep it from amplifying an overload". docs/guarantees.md now says that the blocking timeout ends what "the limits on deferrals exclude",
  which covers this literally, but its only example is the size, and nothing says that a light load reaches the limit. The answers are true and final.
- **Trigger:** 20 producers each hold one small transaction for 15 s (timeout 60 s), and another commits once per second. That is 2.3 transactions per second. Each writes to 200 partitions, only to use up the burst sooner.
- **Cause:** `DeferralScheduler.availableCount` is refilled only by writes (0.1 each), never by time. So every load in which over about a tenth of an event loop's writes are deferred drains it, at any rate, and it stays empty.
  Since 130c33a5, `BlockerSelector.selectImmovableBlockers` gives such blockers `Obstacle.LIMIT`, and they are aborted after 10 s. By inference, a narrower load passes its tests, and fails after hours in production; a retry is as slow, and fails again.
- **Expected:** all 80 transactions commit.
- **Observed:** rounds 1 and 2 commit, 11 of 20 in round 3 and all 20 in round 4 are `TIMED_OUT`.
- **Repeats:** see the last line. Release 0.4.0 commits all 80, and CONTROL=1 (5 workers, within the burst) commits all 20.
- **Possible fix:** also refill by time, at a rate that is negligible in an overload, or abort for the rate limit only while the event loop is busy.
- **The error names a wrong cause:** "Readers cannot pass a transaction once its producer has ended a later one in the same partition, so use a separate producer for long transactions". Each worker already has its own producer.

It repeated in 2 of 2 runs on dc47f003, with 31 and 30 aborts.
A third run, on 711d1863, had 31.
