# `VerdictKafkaProducer` aborted a large commit whose bytes were in headers

- **Found by:** an independent reviewer of [the fix for large commits](kafka-adapter-aborts-before-max-block.md).
- **Showed:** at 24 Mbit/s, 30 MB of headers were aborted after 9 s.
- **Cause and fix:** a transaction's size counted only keys and values. It now includes headers.
- **Test:** `VerdictKafkaProducerTest.writesALargeTransactionBeforeItsCommitTimeoutStarts`, whose records reach 1 MiB only with their headers.
