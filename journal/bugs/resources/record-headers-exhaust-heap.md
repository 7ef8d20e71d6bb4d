# Millions of record headers exhausted the heap

An independent tester produced a 32 KB gzip batch with 16 million empty headers. Admission allocated nothing for them, but compaction, the search by
timestamp and the comparison of retries used Kafka's decoder, which took over 2 GiB.

Admission and those readers now share `RecordCursor`, which allocates nothing per header. It decompresses a whole batch, as admission does, so that no
second decoder can disagree about a stored stream. New records have at most 100,000 headers, the most that librdkafka parses. Stored digests are
unchanged. The batch, stored by 0.2, was searched and compacted with a 512 MiB heap.

Tests: `IrregularBatchTest.readsStoredHeadersWithoutAnObjectForEach`, `limitsHeadersPerRecord` and `keepsReleasedDigest`.
