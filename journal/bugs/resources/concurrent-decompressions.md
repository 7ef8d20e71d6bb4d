# No limit covered concurrent decompressions

- **Found by:** a review of [an earlier fix](../storage/decompression-exhausts-fragmented-heap.md). No exit was observed.
- **Cause:** each event loop and the compaction thread could hold a decompressed batch of 32 MiB, or two for a comparison, and a Snappy block of the same size.
- **Fix:** a batch that decompresses to more than 1/256 of the heap, or 8 MiB, needs a `DecompressionPermit`. There is one for each 512 MiB of heap, and at least one.
  A Snappy batch takes it by its declared block sizes, before the library allocates them. A `RecordCursor` holds it until it is closed, and Error Prone checks that each is closed.
- **Rejected:** streaming the records. One record can have 32 MiB, and compaction needs it whole.
- **Cost:** an event loop with such a batch waits while other threads hold all permits. Each holder only computes, for up to about a second.
- **Test:** `BatchCompressionTest.limitsTheThreadsThatHoldALargeBatch`.
