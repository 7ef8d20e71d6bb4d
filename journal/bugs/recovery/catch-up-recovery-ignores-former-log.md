# A recovery ignores a former log, and then deletes it

- **Found by:** an independent tester of [the former logs](catch-up-recovery-serves-overwritten-values.md), with three scripts.
- **Showed:** a follower had 40,000 keys, and was the only survivor during its catch-up.
  - [If it had missed an update of each key](../../reproductions/catch-up-recovery-loses-updated-keys/README.md), up to 95% of the keys were missing.
  - [If the policy had returned to `delete`](../../reproductions/catch-up-recovery-after-policy-change/README.md), and it had no chunk, all were missing.
  - [If it was imported](../../reproductions/import-deletes-former-log/README.md), 95% were missing.
- **Causes:**
  - A received chunk omits the values that later records overwrite. Those records were lost, and only the missing range was filled from the former log.
  - The cleaner did nothing for a topic without compaction and chunks, so the missing range counted as deleted by retention.
  - An import changed the group id, but not the names of the former logs. The node deleted them as orphans.
- **Fix:**
  - Before it fills the missing range, the leader merges each received chunk with the former logs, batch by batch (`LostRangeReader`). The chunks of an incomplete former log are merged with the older logs in the same way.
    It merges all chunks, because a later one may omit the expired tombstone of a restored value. Outdated chunks are still replaced. Every surviving record stays at its offset, so it still overwrites the restored ones.
    Readers wait at an unmerged chunk, unless it has a record at every offset.
  - The cleaner also runs if the partition needs its former logs.
  - `LogEdit.Move` renames the former logs.
- **Limits:** a chunk does not show why it omits a record. So a key returns to its former value if it was deleted while the follower was down, and its tombstone has expired. The same happens if the follower has not begun its catch-up.
  A replica that moves to `suspect-group-*` does not take its former logs along.
- **Cost:** after such a recovery, the leader appends the received chunks once more, and readers wait for that. No format changes.
- **Tests:** in `CompactedRecoveryTest`, `keepsTheOldValuesOfKeysWhoseUpdatesAreLost`, `keepsTheKeysOfASurvivorWithoutAnyChunkAfterAPolicyChange` and `importsTheKeysOfAFormerLog`.
