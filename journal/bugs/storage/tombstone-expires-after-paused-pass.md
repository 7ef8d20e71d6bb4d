# A tombstone aged while its chunk waited

- **Found by:** an independent tester.
- **Showed:** after a full disk had paused a pass for 45 s, a consumer missed a tombstone within `delete.retention.ms`.
- **Cause:** a tombstone got its time when it was filtered, although the records that it deletes stay readable until its chunk commits.
- **Fix:** it gets the time of the chunk's entry. The log time stops while an entry commits, also for a concurrent DeleteRecords.
- **Test:** `CompactionTest.tombstoneRetentionExcludesThePauseOfItsPass` and `tombstoneRetentionExcludesTheCommitOfItsChunk`.
