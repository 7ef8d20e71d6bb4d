# A running consumer's commit undid the rewind of a recreated partition

- **Found by:** an independent tester who reviewed the fixes of restore and `recover`.
- **Showed:** a consumer polled before `recover` and committed after it. Its group got 51 of the 60 records of a later transaction.
- **Cause:** a commit does not identify the log that was read, and the new log reused the offsets.
- **Fix:** [a recovery reuses no offset](../recovery/lagging-survivor-keeps-group-offsets.md). Fencing earlier members was rejected, because it misses consumers that use `assign`.
- **Test:** `OffsetRecoveryTest.skipsNoNewRecordAfterACommitOfAnEarlierMember`.
