# A lagging follower deleted the live records of a formerly compacted topic

- **Found by:** an independent reviewer of [an earlier fix](full-follower-deletes-live-compacted-records.md). The new test found the second path.
- **Showed:** a topic was compacted while a follower was full, and then set to `delete` again. A `recover` from that follower kept 0 of 100 keys.
- **Cause:** the follower had refused the chunks, so nothing showed that compaction had advanced another replica's base index. It trusted that index on a full disk, and for records whose timestamps were beyond `retention.ms`.
- **Fix:** in both cases, a follower uses [its leader's log start offset](full-follower-misses-deletion.md). Only a leader, which has every chunk, asks for base indexes.
- **Limit:** the repair of a damaged entry that no other replica has still adopts their base index. The replica is then [incomplete](../recovery/recover-prefers-incomplete-compacted-replica.md) until it has caught up.
- **Cost:** a rebuilt follower of a 0.2 leader keeps its copies for up to a second retention time.
- **Test:** `CompactionTest.fullFollowerKeepsCompactedRecordsAfterCompactionIsDisabled`.
