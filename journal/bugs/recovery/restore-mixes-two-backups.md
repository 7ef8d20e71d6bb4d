# A restore or a standby continued in the directory of another backup

- **Found by:** an independent tester of the backups.
- **Showed:** after an interrupted restore of one backup, the restore of another with the same point id succeeded, and answered `COMMITTED` for 13 orders that it lacked. A standby that moved to a new URL followed it, but could not be promoted.
- **Cause:** the directory's marker named the cluster and the point or standby, but not the backup. A node registered only with an empty directory.
- **Fix:** the marker has a checksum of the point's manifest, or the random id of the standby's backup. `follow` registers at each start. It adopts a directory of 0.4.0 only in a backup that has that node's registration.
- **Cost:** a restore that 0.4.0 began must start again in an empty directory.
- **Test:** `BackupContinuityTest.restoreRefusesAPartOfAnotherBackup` and `PromotionFaultTest.refusesTheDirectoryOfAnotherBackup`.
