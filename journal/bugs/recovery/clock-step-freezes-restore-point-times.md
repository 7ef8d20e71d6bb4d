# A fast clock froze the times of all later restore points

- **Found by:** an independent tester of the backups.
- **Showed:** after 3 s of a clock that was one day fast, `--time` selected a point before the error, and a dead archiver's point stayed "0 s old".
- **Cause:** a point's time was the maximum of all earlier ones, so that a binary search could find it. The controllers computed the age from that time.
- **Fix:** a point has its own time, and each manifest counts the points before the last decrease. `Catalog.findPoint` searches each ordered sequence. The archiver reports an age, which grows by the controller's monotonic clock.
- **Rejected:** always taking the newest point whose time fits. After a slow clock, that selects a point after the mistake that the operator wants to undo.
- **Cost:** tagged fields in the manifest and the report. The points taken during the error keep their wrong times.
- **Test:** `BackupClockTest.selectsPointsByTimeAroundAClockError` and `pointOfAFastClockBecomesOverdue`.
