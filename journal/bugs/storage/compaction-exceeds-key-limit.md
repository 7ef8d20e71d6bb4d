# A compaction pass exceeded its key limit

- **Found by:** reading. No heap exhaustion was reproduced.
- **Cause:** the limit of 1.2 million keys was checked once per page, and a page of compressed batches can hold millions.
- **Fix:** the pass ends with the batch that reaches the limit. That batch can still exceed it, by the keys in 32 MiB.
- **Cost:** none.
- **Test:** `CompactionFilterTest`.
