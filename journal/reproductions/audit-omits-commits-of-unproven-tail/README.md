wrong answer: the audit reports no loss for an order that is delivered only in part

**Promises:** O29 and O27 (the audit exits with 1 and names each commit whose records a recovered partition lost, unless retention removed the proof), O28 (a transaction listed as `COMMITTED` was delivered), and step 6 of docs/recovery.md.

**Trigger:** one recovery covers a shard and a partition, as after the loss of two zones. The commit is among the last entries of the surviving controller, beyond its stored commit index. Another partition has the commit's marker.

**Cause:** `RecoveryAudit.selectCommitted` drops every id in `lostIndexes`. The state log still has the commit with its list of partitions, and the marker proves it, so the recovery itself delivers it. The same filter on the predecessor in `reportLostCommits` drops all candidates of a search.

**Expected:** exit code 1, and "stock partition 0: ... a recovery lost its records there".

**Observed:** `orders` has order-2, and `stock` lacks it. The audit prints "is COMMITTED there ... Consumers follow their markers", "Disagreements: 0", and exits with 4. The plan does not list the order either.

**Repeats:** 2 of 2. With `CONTROL=1`, later commits advance the stored commit index, and the audit names the same loss.
