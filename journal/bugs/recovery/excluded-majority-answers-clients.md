# Excluded controllers answered clients from their old state

- **Found by:** reading, as the limit of `GenerationFence`.
- **Showed:** two of three controllers that a recovery had excluded started with their old disks, and reached no recovered node. They closed a key that the
  recovered cluster had committed, for a client that had seen that commit. They also answered `COMMITTED` for a key handle that the recovered cluster had answered `ABORTED`.
- **Cause:** only nodes exchanged generations. And a stored commit answered every handle of its key, whatever the handle's log time.
- **Fix for running clients:** `RunsConfirmed` names the node's generation, and `ConfirmRuns` repeats the last one to each node, before any request. A node whose generation it replaces
  closes the connection. The node decides, because only it can tell a restore of an earlier generation from an old disk. A client that learns another generation closes its other connections.
- **Fix for handles:** they need no new format. Producer ids are random, so the old generation does not know a later transaction's producer. A shard's recovery adds at least 35 years
  to its log time, so a later key handle lies in the old generation's future. That already gave `OUTCOME_LOST` for an unstored key, and now does for a committed one too.
- **Rejected:** halting the node. Generations have no signature, so any client could halt every node by naming generation 0 as an ancestor.
- **Not fixable:** see [the fault model](../../decisions/fault-model.md#excluded-controllers-return).
- **Test:** `ExcludedMajorityTest`. No test covers the closing of a client's other connections.
