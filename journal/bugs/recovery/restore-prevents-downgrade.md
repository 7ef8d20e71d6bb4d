# A downgrade after a restore halted the controllers

- **Found by:** an independent tester of the operator's tools.
- **Showed:** `health` reported cluster version 1, but release 0.1 could not decode the log.
- **Cause:** a restore logs a record of version 2.
- **Fix:** a restored cluster rises to version 2 despite `cluster.version.max=1`, and `backup restore` says so. A
  restored shard waits while a connected node runs 0.1. Rejected: the record of version 1, after which a lost commit
  resolves as `ABORTED`.
- **Cost:** a restore by this release ends the option of a rolling downgrade to 0.1.
- **Conflict of promises:** release 0.2 promised both that downgrade, and `OUTCOME_LOST` after a restore at version 1. Release 0.1 has no such answer, and would resolve a lost
  commit as `ABORTED`. That an answer never becomes its opposite is the stronger promise.
- **Second fix:** on a busy machine, `health` once passed directly after the restore and still reported version 1. The shards declared the loss without waiting for unconnected nodes, whereas the metadata leader
  waited for its own connection to each, and then for its next scan. A restored leader now raises the version before it registers any broker, unless a connected node runs 0.1.
  A survey reads the metadata before it asks the shards, so `health` also reports no version 1 beside a declared loss.
- **Test:** `LossVersionTest.restoreEndsVersion1AndItsLossNeedsNoAcknowledgementAfterAnUpgrade`, `restoreEndsVersion1BeforeEveryNodeHasConnected`, `healthReportsNoVersion1BesideADeclaredLoss`.
