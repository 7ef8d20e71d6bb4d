# After `recover`, a topic that was never created serves another topic's records (open)

- **Found by:** an independent tester of [an earlier fix](bug-recover-reuses-group-ids.md).
- **Showed:** only the metadata leader logged the creation of `refunds`, and crashed. The majority created `payments` and lost its disks. After `recover`, `refunds` delivered the payments.
- **Cause:** both creations took the same group id, the recovery commits the survivor's whole log, and a replica stores no topic id. From reading, an overwritten deletion likewise deletes a topic that stayed in use.
- **Not fixed,** and no fix was tried. The start entry could undo the creations and deletions after the survivor's commit index, so that their replicas become unknown partitions. That also renames topics whose creation was committed, unless replicas store their topic id.
- **Test:** `MetadataRecoveryTest.keepsLostTopicApartFromAnOverwrittenCreation`, expected to fail.
