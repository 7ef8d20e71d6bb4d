# A transaction of 244 MiB aborted

An independent tester wrote 2,560,000 records of 100 bytes to one partition. The transaction aborted with advice to check `max.message.bytes`.
The client limits the records' bodies to 256 MiB, whereas a partition limited the batches, which include each record's framing.

For a native transaction, a partition now subtracts the largest possible framing, and counts at least 3 bytes per record. So the client's limit, whose error names it, always applies first.
The cost is that tiny records can take a few times 256 MiB in one partition. No format changes.

The first attempt only corrected the client's message, which left a legal transaction aborted. Limiting the batches in the client would have aborted transactions over several partitions that commit today.

Test: `PartitionTransactionTest.sizeLimitExcludesTheFramingOfNativeRecords`.
