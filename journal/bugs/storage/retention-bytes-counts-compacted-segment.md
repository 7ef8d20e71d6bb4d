# Replaced records counted toward `retention.bytes`

- **Found by:** an independent tester.
- **Showed:** after a leader change, 1 of 101 keys remained in a partition of 0.1 MB with a limit of 4 MB.
- **Cause:** a partly compacted segment counted with its whole size, so the chunks before it seemed to be in excess.
- **Fix:** for retention, such a segment counts as empty, and so does a chunk that an interrupted pass may have partly replaced. Deleted chunks do not count after a return to the policy `delete`. The dirty ratio keeps the whole size, since it needs one above 0.
- **Cost:** a partition may keep one more segment.
- **Test:** `CompactionTest.compactedPartOfASegmentDoesNotCountTowardTheRetentionSize` and `deletedChunksDoNotCountTowardTheRetentionSize`.
