# `VerdictKafkaProducer.close` left a large commit only 9 s

- **Found by:** an independent reviewer of [the fix for `close`](kafka-adapter-close-aborts-large-commit.md).
- **Showed:** a commit that needed 13 s was aborted after 9.4 s, although another thread's `close` had a timeout of 60 s. The answer was true.
- **Cause:** `close` started the native commit at once, so the rest of the transfer counted towards `commit.timeout.ms`.
- **Fix:** [`close` waits for the commit call](kafka-adapter-close-aborts-waiting-commit.md), which replaces the earlier fix.
- **Test:** `VerdictKafkaProducerTest.closeWaitsForTheWritesOfALargeCommit`. `writesALargeTransactionBeforeItsCommitTimeoutStarts` now closes on another thread, since it completes the writes only after that call has begun.
