# After `recover`, a topic that was never created served another topic's records

- **Found by:** an independent tester of [an earlier fix](recover-reuses-group-ids.md).
- **Showed:** only the metadata leader logged the creation of `refunds`, and crashed. The majority created `payments` and lost its disks. After `recover`, `refunds` delivered the payments. An overwritten deletion likewise deleted a topic that had stayed in use.
- **Cause:** both creations took the same group id, the recovery committed the survivor's whole log, and a replica stores no topic id.
- **Fix:** a metadata leader has one command in flight, so each command proves its predecessor committed.
  - A creation follows an entry that reserves its group ids (`ReserveGroupIds`), so no other leader can have issued them. An overwritten creation yields an empty topic.
  - The entry that starts a recovery undoes a deletion in the last command. An empty entry follows each deletion, so that a committed one stays.
  - A follower that catches up applies a command of an earlier term only with the next command. Otherwise it published the deletion before its reversal.
- **Rejected:** undoing creations too. That needs an entry after each creation, which removed the precondition of `StaleMetadataTest`, and it renames committed topics.
  Reserving with `SetNextGroupId`, since the ids would count as deleted until the creation. A topic id in each replica, which changes every partition's format.
- **Cost:** one more metadata entry per creation, growth or deletion. The reservation needs cluster version 3. A committed deletion whose successor the survivor lacks counts as lost.
- **Test:** `MetadataRecoveryTest`: `keepsLostTopicApartFromAnOverwrittenCreation`, `keepsTopicDespiteAnOverwrittenDeletion`, `noFollowerPublishesAnOverwrittenDeletion`, `keepsCommittedDeletionAtTheEndOfTheSurvivingLog`.
