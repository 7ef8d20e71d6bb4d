# A full follower keeps deleted records within the compaction lag (open)

- **Found by:** an independent reviewer of the fixes for full followers, in one run.
- **Showed:** after `retention.bytes` was lowered to 9 MB, the full follower kept 39 of 46 MiB.
- **Cause:** it deletes no write above a chunk that it keeps, and the latest chunks share a segment with live records.
- **Attempt:** without that rule it freed the space, but [a recovery served overwritten values](full-follower-resurrects-overwritten-values.md). Both probably need a durable start offset on the full disk.
- **Test:** `CompactionTest.fullFollowerFreesDeletedWritesWithinTheCompactionLag`, expected to fail.
