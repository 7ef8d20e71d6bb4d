# Compaction of the largest batches exhausted a small heap

- **Found by:** `SmallHeapFuzzIT`, in its first run through compaction.
- **Showed:** a broker of 256 MiB exited when it compacted batches of 31 MiB after decompression.
- **Cause:** a pass indexed a whole batch, of up to 2.7 million keys, after up to 1.2 million others, in one array that doubled while the old one was live. The digest of a retriable batch also decoded each header key as one string.
- **Fix:** a pass ends before a batch that may not fit, unless it is the first. The index has 256 arrays, which grow separately by a quarter. Header keys are decoded in chunks, with unchanged digests.
- **Cost:** a batch of over 150,000 records can need a further pass. Speed was not measured.
- **Limit:** see [decompression](decompression-exhausts-fragmented-heap.md). The test sends one batch at a time.
- **Tests:** `SmallHeapFuzzIT`, `CompactionFilterTest.leavesABatchThatMayNotFitToTheNextPass` and `IrregularBatchTest.keepsReleasedDigestOfLongMalformedHeaderKeys`.
