# After `recover`, a topic that was never created serves another topic's records (open)

- **Found by:** an independent tester of [an earlier fix](bug-recover-reuses-group-ids.md).
- **Showed:** only the metadata leader logged the creation of `refunds`, and crashed. The majority created `payments` and lost its disks. After `recover`, `refunds` delivered the payments. An overwritten deletion likewise deleted a topic that had stayed in use.
- **Cause:** both creations took the same group id, the recovery committed the survivor's whole log, and a replica stores no topic id.
- **Built, not merged:** a metadata leader has one entry in flight, so only a log's last entry can be uncommitted. The entry that starts a recovery undoes that entry's creations and deletions, unless the survivor knows it committed. The replicas of undone group ids go to `__recovered-N`. A commit index is stored only at checkpoints, so the leader follows each creation or deletion with an empty entry within 50 ms, which proves it committed.
- **Rejected:** a topic id in each replica, which changes the format of every partition and does nothing for deletions.
- **Result:** it fixed both tests, and the creation on real processes. But the empty entry removes the precondition of `StaleMetadataTest`, and two other
  simulated tests failed with it, which is not yet explained.
- **Test, expected to fail:** `MetadataRecoveryTest`: `keepsLostTopicApartFromAnOverwrittenCreation`, `keepsTopicDespiteAnOverwrittenDeletion`.
