# A running standby applied another backup at its URL

- **Found by:** an independent tester of the fixes of the backups, by reading the code.
- **Showed:** in the simulator, `follow` applied a restore point of a backup that had replaced its own. After a rollback, that would join two histories in one directory.
- **Cause:** it compared the backup's id only at its start.
- **Fix:** it reads the id after every manifest and after the promotion, and exits if it differs. A manifest names its data objects by unique ids, so those need no check. While the id is missing, it retries.
- **Rejected:** one check per poll, since the backup can be replaced while a point is being applied.
- **Cost:** one more small read for each manifest that `follow` reads.
- **Test:** `PromotionFaultTest.runningNodeRefusesAnotherBackupAtItsUrl`.
