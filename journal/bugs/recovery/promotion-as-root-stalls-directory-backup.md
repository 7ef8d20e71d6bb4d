# One command as root stopped a directory backup

- **Found by:** an independent tester of the backups.
- **Showed:** after `backup promote` as root, the archiver and the standby failed with `AccessDeniedException`.
- **Cause:** an object has the mode 0600, and belonged to the user who wrote it.
- **Fix:** new objects and directories get the owner of `chains`. A third user fails at that step, before the object exists.
- **Rejected:** following the umask, which would make all records readable for every user by default.
- **Cost:** a few `stat` calls for each object.
- **Test:** `DirectoryStoreTest`, which needs root.
