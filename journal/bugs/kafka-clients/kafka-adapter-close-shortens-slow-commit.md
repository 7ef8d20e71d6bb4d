# `VerdictKafkaProducer.close` leaves a large commit only 9 s (open)

- **Found by:** an independent reviewer of [the fix for `close`](kafka-adapter-close-aborts-large-commit.md).
- **Showed:** a commit that needed 13 s was aborted after 9.4 s, although another thread's `close` had a timeout of 60 s. The answer was true.
- **Cause:** `close` starts the native commit at once, so the rest of the transfer counts towards `commit.timeout.ms`.
- **Fix:** none was built. `close` could first wait for the writes.
- **Test:** `VerdictKafkaProducerTest.closeWaitsForTheWritesOfALargeCommit`, expected to fail.
