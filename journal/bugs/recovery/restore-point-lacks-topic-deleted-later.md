# A restore point lacked a topic that was deleted after its time

- **Found by:** an independent tester of the backups.
- **Showed:** `--time T` selected a point without a topic whose deletion was requested 88 ms after that point's time.
- **Cause:** the time was that of the shards' hold, but the cut takes the metadata and the partitions' upper indexes afterwards.
- **Fix:** a point's time is the end of its cut. The lost interval still starts at the hold, so the manifest has both times.
- **Cost:** a tagged field in the cut and in the manifest. The cuts of a controller of 0.4.0 keep the earlier time.
- **Test:** `BackupRaceTest.pointAtTheTimeBeforeADeletionHasTheTopic`.
