# A coordinator change ended two checks of a rejoined member

- **Found by:** a reviewer of the fixes for [rejoined members](kip848-second-stale-transaction-commits.md).
- **Showed:** in the simulator, the next coordinator accepted stale input in two cases. A producer repeated a refused TxnOffsetCommit, as it does if the response is lost. Or a Java member had left in the second before the change.
- **Cause:** the assignment record stored that the partition had been checked, but not which transaction was refused. A departure was answered before the session checkpoint had it.
- **Fix:** the record has the refused transaction, and a Java member's departure is answered after the checkpoint.
- **Cost:** a Java member of a KIP-848 group waits up to 100 ms longer when it leaves.
- **Not covered, by analysis:** a departure that is never answered, since the client does not repeat it.
- **Tests:** `PartitionOwnershipTest.refusesRetryOfRefusedTransactionAtNextCoordinator` and `refusesDepartedMemberThatFetchesEarlyAtNextCoordinator`.
