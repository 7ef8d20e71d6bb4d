# A wrong clock during a backup caused a second loss

- **Found by:** an independent tester of the operator's tools.
- **Showed:** a lookup changed from `NOT_FOUND` to `OUTCOME_LOST` at a later failover.
- **Cause:** each controller compared the declared loss with its own backup time.
- **Fix:** `backup restore` writes the same marker on every node: the highest terms and the earliest time of all parts.
- **Cost:** it needs the parts in one directory, as the manual prescribes.
- **Test:** `LossDeclarationTest.wrongClockDuringTheBackupCausesNoSecondLoss`.
