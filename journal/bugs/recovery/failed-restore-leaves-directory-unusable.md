# A failed restore did not empty a mount point

- **Found by:** an independent tester of the backups.
- **Showed:** with `lost+found` in the data directory, the files of a damaged point remained, and the next restore refused them.
- **Cause:** the cleanup ran only if the directory had been empty, by another rule than the restore's own.
- **Fix:** it runs if the directory has this restore's marker, and deletes the marker last.
- **Cost:** none.
- **Test:** `OnlineBackupIT.checkRefusedRestores`.
