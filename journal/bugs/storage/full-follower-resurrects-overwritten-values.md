# A recovery from a full follower served overwritten values

- **Found by:** an independent reviewer of [the fix for full followers](full-follower-misses-deletion.md), which caused it. No release had the bug.
- **Showed:** after a DeleteRecords and a `recover`, an overwrite and a tombstone were undone.
- **Cause:** segments are deleted in index order, but a chunk follows writes with higher offsets. The follower deleted those writes, and kept the chunk.
- **Fix:** it deletes only up to a segment boundary at which the deleted offsets are a prefix.
- **Cost:** it freed less while an expired chunk shared a segment with a live record, until [a later fix](full-follower-keeps-records-before-expired-chunk.md).
- **Limit:** while it catches up, it can receive such a chunk before the deletion's entry, as a replica that has installed a snapshot can. A recovery from it in that interval has [the same effect](../recovery/catch-up-recovery-serves-overwritten-values.md).
- **Test:** `CompactedRecoveryTest.servesNoOverwrittenValueFromAChunkThatAFullFollowerHasKept`.
