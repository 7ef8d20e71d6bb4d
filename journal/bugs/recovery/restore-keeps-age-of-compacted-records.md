# A restore did not start the retention of compacted records again

- **Found by:** an independent tester of the backups.
- **Showed:** with `compact,delete` and a retention of 90 s, a restored record was deleted after 50 s.
- **Cause:** segments get their age from the restore, but compacted chunks have theirs in the log.
- **Fix:** an offset gap, which every restore logs, sets the earliest time from which chunks age. Every replica applies it, including one that is rebuilt later.
- **Rejected:** a new log entry at the end of a restore. Nodes that 0.4.0 and 0.5.0 restore from one point would then have different logs.
- **Cost:** a tagged field in the partition's snapshot. A promotion or a recovery also starts that retention again.
- **Test:** `BackupClockTest.restoreStartsTheRetentionOfCompactedRecordsAgain`.
