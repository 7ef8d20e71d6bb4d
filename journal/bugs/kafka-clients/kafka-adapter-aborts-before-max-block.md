# `VerdictKafkaProducer` aborted a commit whose records needed over 9 s

- **Found by:** an independent tester of the clients.
- **Showed:** at 24 Mbit/s, each commit of 30 MB was aborted after 9 s, although `max.block.ms` was 60 s. `KafkaProducer` committed it.
- **Cause:** the transfer of the buffered records counted towards the native `commit.timeout.ms`.
- **Fix:** `commitTransaction` first waits for the writes of a transaction of 1 MiB or more. Half of `max.block.ms` still remains for resolving.
- **Cost:** one more round trip for such a transaction.
- **Test:** `VerdictKafkaProducerTest.writesALargeTransactionBeforeItsCommitTimeoutStarts`.
