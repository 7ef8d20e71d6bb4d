# A key committed twice after a loss, and a rollback to plain copies went unnoticed

- **Found by:** both were documented limits; an independent tester showed them on real processes.
- **Showed:** after a restore, a lost key without a creation time committed again. After a rollback of all nodes to
  plain copies, a committed handle resolved as `ABORTED`.
- **Cause:** a lost key and a new key are the same request. Only a restore's marker made a shard declare a loss.
- **Fix:** after a loss, a commit or resolution of an unstored key without a creation time gets `OUTCOME_LOST` until
  `verdict loss acknowledge` names that loss. That includes a key handle, unless its
  call [had a creation time](dated-key-handle-needs-acknowledgement.md). A loss that release 0.2 declared needs no acknowledgement, so an upgrade stops nothing. For
  the rollback, each native connection begins with the node's earlier runs that the client knows (`RunWitness`). A node
  that has signed such a run but lacks it closes the connection, until every shard has declared a loss. The
  [signature](late-node-erases-restored-cluster.md) keeps a client from inventing a rollback. A directory therefore also remembers the runs that it set aside, or whose loss is declared.
  Rejected: a controller
  setting as the acknowledgement, which needs restarts and names no particular loss.
- **Cost:** callers without creation times stop until the acknowledgement. Two small messages per native connection, and
  no additional round trip. A witnessed rollback also withholds the keys and aborts since the shard leader's start,
  because they were decided without the lost entries.
- **Test:** `LossDeclarationTest`, `LossVersionTest`, `ClientWitnessTest`.

## What remains open

Take two histories. In both, a producer opens and obtains a handle, and all nodes stop and are copied.

1. The nodes restart, and the producer dies before its commit.
2. The nodes restart, the transaction commits, the producer exits, and the copies replace all disks.

A new client then resolves the handle. The disks and the request are identical, and the clocks differ only as after a
longer outage. The first history requires `ABORTED`, and the second forbids it. A position in the handle does not help,
because the handle exists before the commit. Declaring a loss at every full restart would withhold final answers after
each power failure. So only state outside the nodes can tell the two apart.

It is a limit, since [an independent review](../../experiments/review-of-unfixable-issues.md) found no fix either. The original script still fails for
this half. Stock Kafka clients, HTTP callers and native clients before 0.3 are no witnesses. A client also proves nothing
to a node that did not start between the copy and the rollback, which includes copies of running nodes.
