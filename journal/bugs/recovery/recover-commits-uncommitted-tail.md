# A recovery turned ABORTED into COMMITTED

- **Found by:** an independent tester of the operator's tools.
- **Showed:** 115 and 297 handles changed their final answer.
- **Cause:** the survivor committed its whole log, including entries that the lost majority had overwritten.
- **Fix:** the declaration is the first entry of the term, and names the entries that the survivor did not know to be
  committed (`WithholdOutcomes`). Clients get `OUTCOME_LOST` for their transactions and keys, and those keys never
  commit again. A follower answers only once it has applied an entry of its current term. Rejected: truncation, which
  destroys acknowledged commits because a commit index lags; and an index range alone, because a commit's index expires.
  Partitions get the logged decision: an abort would break an acknowledged commit, and the survivor cannot tell the two
  cases apart. So a partition that had not yet aborted such a transaction delivers it.
- **Cost:** a record and a snapshot of cluster version 3. Truly committed outcomes are withheld too, if the survivor had
  not learned or stored that. An idle leader therefore appends one empty entry after its last records, which stores the
  commit index. With `cluster.version.max=2`, or a running controller of 0.2, the record cannot be written and the bug
  remains.
- **Conflict of promises:** release 0.2 promised that stored outcomes are answered as before. For an unproven entry the earlier answer may have been
  [either one](recover-delivers-aborted-order.md), so only `OUTCOME_LOST` never contradicts it.
- **Test:** `UnprovenTailTest.recoveryChangesNoAnswer`, `RandomLossTest`.
