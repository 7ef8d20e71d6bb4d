# A second backup hid that the first had stopped

- **Found by:** an independent tester of the backups.
- **Showed:** with two archivers, health reported nothing 80 s after one had exited.
- **Cause:** a report did not identify its backup, and a controller kept only the last.
- **Fix:** each backup has a random id in its store, and the controllers keep an age for each id. A URL would not do, since it differs between machines. The age without an id, from an archiver of 0.4.0, ends when a new archiver first reports.
- **Cost:** tagged fields. After a move to a new URL, the old backup is overdue until `verdict backup forget`.
- **Test:** `BackupClockTest.runningBackupDoesNotHideAStoppedOne`.
