# `verdict health` omitted a waiting drain and a backup that could not expire

- **Found by:** the authors of the backup's retention and of the drain's capacity check, who listed both as known issues.
- **Showed:** the report had no problem for a broker whose drain could not continue, or for an archiver whose store denied every deletion.
- **Cause:** only the logs of the metadata leader and of the archiver had those states.
- **Fix:** the archiver's report carries the result of its last deletion (`BACKUP_DELETION_FAILED`). Each node reports the draining brokers that have replicas, and the newest metadata decides (`DRAIN_INCOMPLETE`).
  Both are warnings, so a rolling restart does not wait for them.
- **Rejected:** reporting only a drain that waits. It has five causes, which three kinds of node know, and a slow move looks like a waiting one. The warning is true in every case, and the manual lists the causes.
- **Cost:** three tagged fields.
- **Tests:** `BackupArchiveTest.healthReportsAFailingDeletionOfAnExpiredChain` and `FullDiskTest.healthNamesTheBrokerWhoseDrainWaits`, which were expected to fail.
