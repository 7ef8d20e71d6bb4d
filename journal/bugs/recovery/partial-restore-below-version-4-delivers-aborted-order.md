# A partial restore below cluster version 4 delivered an aborted order

- **Showed:** with `cluster.version.max=3`, a restore without one controller's part delivered an order that had been answered `ABORTED`.
- **Cause:** the shard left out `SettleTransactions`, which needs version 4, to keep a downgrade possible.
- **Fix:** such a restore raises the cluster version to 4, as a recovery does, and the shards always log the settlement. That deletes
  the shards' guess of the version from their connections. The restore marker names the version in a tagged field. Release 0.3 cannot
  decode it, so it does not start on the directory, and a restored node closes the connections of that release.
- **Cost:** a partial restore ends the option of a downgrade. A complete restore keeps it.
- **Test:** `UnprovenTailTest.restoreWithoutAControllerDeliversNoAbortedRecord`, with version 3.
  On real processes, release 0.3.0 exited on such a directory with "31 unexpected bytes follow RestoreMarker".
