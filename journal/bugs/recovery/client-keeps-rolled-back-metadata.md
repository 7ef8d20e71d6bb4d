# A running client keeps metadata that a rollback of all nodes has removed (open)

- **Found by:** `RecoveryProcedureTest`, whose bystanding admin clients halted with "Leader epoch must increase" after an unrelated change of timing.
- **Trigger:** every node returns to a plain copy and starts again, before the client has noticed that one of its former connections is dead.
- **Shows:** the client lists deleted topics, and later applies the new history's deltas to the old image, which can break an invariant and stop it.
- **Cause:** a client accepts an older snapshot only if it had no other source (`MetadataFollower.startSubscription`), and a silent connection counts as one. A version does not name its history.
- **Rejected:** counting only recently heard sources, which narrows the window but leaves it. Subscribing only once a former source has answered or closed is exact, but delays every client's recovery from a silent controller.
- **Considered, not built:** accepting an older snapshot from any node that has restarted. Every rolling restart could then take a client's metadata back, and its other sources would have to subscribe again.
- **A fix** needs an id of the history in each update, such as a hash chain over the metadata entries.
- **Test:** `ClientWitnessTest.runningClientReplacesItsMetadataWhileAFormerConnectionSeemsOpen`, expected to fail. It shows the stale topics; no test pins the halt.
