# A blocked compaction pass stopped the compaction of healthy partitions

- **Found by:** an independent tester of the core.
- **Showed:** two followers of one partition were full. Another partition of its leader, on other followers, kept 200 versions of one key.
- **Cause:** an event loop runs one pass at a time, and a pass waited without a limit for disk space, or for a lost majority to commit its chunk.
- **Fix:** no pass starts in either state, and a running one ends once an unblocked pass is queued. Its successor starts after its last entry is applied.
- **Cost:** that successor appends the earlier chunks again. Keeping several passes suspended would take 36 MiB of heap for each.
- **Test:** `BlockedCompactionTest`.
