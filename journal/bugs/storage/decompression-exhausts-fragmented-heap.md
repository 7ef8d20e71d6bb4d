# Decompressing a large batch during a compaction exhausted a small heap

- **Found by:** `SmallHeapFuzzIT`, in one CI run.
- **Showed:** the broker's connection ended at the retry of a compacted batch. That run's node log was not kept, so the cause is inferred.
  At the test's 256 MiB, 16 of 16 repetitions passed, but in one a full collection left no room for an allocation with 159 MiB live, and G1 had to run its last resort.
  The broker exited with `OutOfMemoryError` in the same phase in 1 of 4 runs at 216 MiB, and in 3 of 3 at 184 MiB.
- **Cause:** decompression kept all its pieces while it copied them into one array of up to 32 MiB. G1 needs contiguous regions for that array.
  The compaction thread and an event loop did so at once, beside a pass's index of 70 MiB.
- **Fix:** the records stay in arrays of at most 32 KiB, and are not copied. 3 of 3 runs pass at 184 MiB. The test and its heap are unchanged.
  On 400,000 valid and damaged batches, admission and digests equal those of the former code.
- **Cost:** validating a batch of three small records takes about 0.8 µs instead of 0.4 µs, and the digest of 2.3 million records about 1 s instead of 0.6 s (thread CPU time on a loaded machine).
- **Limit:** the Snappy library still allocates one array for a block. [A later fix](../resources/concurrent-decompressions.md) limits the sum of the threads' 32 MiB.
- **Tests:** `BatchCompressionTest.allocatesOneCopyOfTheDecompressedRecords`, and `SmallHeapFuzzIT`.
