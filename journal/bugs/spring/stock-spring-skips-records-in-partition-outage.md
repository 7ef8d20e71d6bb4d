# Spring Kafka on Kafka's own producer skipped records during a partition's outage

- **Showed:** a 20 s outage of the output partition lost 3 to 5 of 90 orders. Kafka 4.4 lost none.
- **Cause:** the broker answered `TRANSACTION_ABORTABLE` at once, the abort succeeded at once, and Spring skips a record after ten attempts.
- **Fix:** a partition without a quorum, and a full disk of a partition or a shard, are retriable for every stock producer's records and offsets.
  This reverses [the fix for full disks](../kafka-clients/full-disk-blocks-stock-commit.md). The refusal without a shard quorum stays, because that abort waits.
- **Result:** with the fix, all 90 orders arrived after outages of 20 s and 100 s (one run each).
- **Cost:** such a transaction holds back the readers of its other partitions until its timeout, which promise 6 allows.
- **Limit:** each attempt now takes `max.block.ms`, as with Kafka, so by calculation Spring's default still skips a record after about ten minutes.
- **Test:** `StockTransactionTimeoutTest.releasesReadersWhileAnotherPartitionsWriteIsRetried`, `FullDiskTest.kafkaTransactionsWriteIsRetriedUntilSpaceReturns`.
