# A key handle's status ignored a loss

- **Found by:** an independent tester of the core.
- **Showed:** after a restore, `txn status` and `/v1/status` gave `NOT_FOUND` for a key handle that had resolved as `COMMITTED`.
- **Cause:** both looked up the handle's key, and dropped its time.
- **Fix:** the shard checks that time as it does for a resolution, and answers `OUTCOME_LOST` or `EXPIRED`.
- **Cost:** one message of version 3. A cluster of an earlier version answers as before.
- **Test:** `BackupIT.restoredClusterKeepsTheBackupAndReportsTheLoss`.
