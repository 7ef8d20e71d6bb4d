# `backup create` omitted files silently

- **Found by:** a review of the code; an independent tester reproduced it.
- **Showed:** with a failed `stat` or a dangling link, the backup verified, and none of 3 committed records was
  restored.
- **Cause:** `Files.isRegularFile` returns false on any error, and a dangling link counted as an absent directory.
- **Fix:** both are errors. The copy must also hold every segment with entries that the checkpoint lists, and a
  controller's key stores.
- **Cost:** none.
- **Test:** `BackupIT.refusesDirectoriesWithUnreadableFiles`.
