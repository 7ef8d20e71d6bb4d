# A full follower kept deleted records within the compaction lag

- **Found by:** an independent reviewer of the fixes for full followers, in one run.
- **Showed:** after `retention.bytes` was lowered to 9 MB, the full follower kept 39 of 46 MiB.
- **Cause:** it deleted no write above a chunk that it kept, and the latest chunks share a segment with live records.
- **Failed attempt:** without that rule it freed the space, but [a recovery served overwritten values](full-follower-resurrects-overwritten-values.md).
- **Fix:** the rule ignores the chunks below the leader's start offset. [A later fix](../recovery/catch-up-recovery-serves-overwritten-values.md) had made the follower store that offset in the checkpoint that deletes the segments, so a recovery drops those chunks.
- **Cost:** none.
- **Changed test:** `fullFollowerDeletesNoWriteAboveAChunkThatItKeeps` asserted the former rule in this very case. `fullFollowerStoresThatAChunkBelowItsDeletedWritesIsDeleted` replaces it, and `CompactedRecoveryTest.servesNoOverwrittenValueFromAChunkThatAFullFollowerHasKept` asserts that rule's purpose after a power loss and a recovery.
- **Test:** `CompactionTest.fullFollowerFreesDeletedWritesWithinTheCompactionLag`.
