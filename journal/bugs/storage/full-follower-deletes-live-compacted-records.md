# A full follower deleted a compacted topic's live records

- **Found by:** an independent reviewer of [the fix for full followers](full-follower-misses-deletion.md), which caused it. No release had the bug.
- **Showed:** a `recover` from that follower, after the other two brokers had lost their disks, kept 0 of 300 keys.
- **Cause:** the follower took its leader's base index as proof of a deletion. Compaction advances it too, after copying the live records to entries that the follower refuses.
- **Fix:** the follower uses its leader's log start offset instead.
- **Test:** `CompactionTest.fullFollowerKeepsRecordsThatItsLeaderHasCompacted`.
