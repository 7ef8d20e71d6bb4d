crash: a standby node that is ahead of the store completes the promotion, and halts with a divergent log

**Promise:** docs/backup.md, Watch it: "A standby that has applied the lost points cannot be promoted until there is a new one."

**Trigger:** the primary is lost, and the store loses its newest objects, as in a failover to an asynchronous copy. A minority of the standby's nodes has applied the lost points, and the majority has not.

**Cause:** only `StandbyNode.answerProbe` calls `NodeRestorer.isBeyond`. The majority's answers permit the promotion, and `completePromotion` has no such check.
The node keeps its later entries, and `GroupImporter.appendEntry` silently omits the new membership, because that index exists.

**Expected:** that node's `follow` fails, and tells the operator to start the node with an empty directory.

**Observed:** `follow` prints "It has lost restore points that this node has applied", and then "Start node 1", and exits with 0. The node halts with
"InvariantViolation: Conflict with a committed entry", so one more failure ends the standby's quorum. No wrong answer was seen.

**Repeats:** 3 of 3, one of them with combined nodes. With `CONTROL=1`, the store keeps its objects, and the standby is healthy.
