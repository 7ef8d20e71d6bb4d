# Explaining a commit without an index

**Problem.** `txn lookup` gave no time, owner or position, and finding an order's stock record took a scan of its topic. A stored key may grow by only 4 bytes.

**Design.** The key has the commit's second and its log index. The state log's entry has the time, the partitions and one offset in each. The partition's leader finds the rest (`TransactionScanner`).

| How to get the positions | Verdict |
|---|---|
| Report the logged offsets | Wrong after a deferral, missing for stock and flushed transactions, and incomplete with several batches |
| Scan from the logged offset | Misses earlier batches, without a sign of that |
| An index from transaction to offsets | A write on every commit, for a rare query |
| Scan from the head of that offset's segment to the marker | Chosen. The head lists the transactions that began earlier, so the result is complete. It reads half a segment on average |

Without a logged offset, the segment is chosen by its age. A wrong choice finds either every batch or none.

The scan reads the log below what consumers see, so it withholds records that a deletion or a compaction has removed.

**Limit.** The positions end with the state log's retention, which is minutes at the highest rates. The key's time then narrows a search by hand.
