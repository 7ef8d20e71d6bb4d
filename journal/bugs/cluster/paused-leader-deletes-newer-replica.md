# A leader that was paused during `recover` deleted its newer replica

- **Found by:** an independent reviewer of [an earlier fix](../recovery/recover-deletes-unknown-newer-replica.md).
- **Showed:** a resumed broker kept the replica that it had followed, and deleted the two that it had led.
- **Cause:** it recognized a missed recovery by the replica's current term, and a leader learns the new term from its former followers before its metadata is current.
- **Fix:** it uses the term of the last entry.
- **Cost:** a replica whose move is cancelled while it still copies entries from before a recovery or restore is kept too.
- **Test:** `MetadataRecoveryTest.keepsReplicaOfAnIsolatedLeaderThatLearnsTheNewTermFirst`.
