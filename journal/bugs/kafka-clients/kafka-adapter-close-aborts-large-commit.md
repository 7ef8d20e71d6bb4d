# `VerdictKafkaProducer.close` aborted a running commit of 1 MiB or more

- **Found by:** an independent reviewer of [the fix that caused it](kafka-adapter-aborts-before-max-block.md). No release had this bug.
- **Showed:** `close` with a timeout of 30 s aborted another thread's commit, in 10 of 10 runs.
- **Cause:** the native `close` waits only for native commit calls, and that commit was still waiting for its writes.
- **Fix:** `close` starts the native commit first.
- **Test:** `VerdictKafkaProducerTest.writesALargeTransactionBeforeItsCommitTimeoutStarts`, with `closesMeanwhile`.
