# After a second restore, a key handle got `OUTCOME_LOST` for a stored commit

- **Found by:** an independent reviewer of [an earlier fix](../recovery/dated-handle-withholds-stored-commit.md).
- **Showed:** a key committed after one restore, and the next backup contained it. After that backup was restored, handles from just before and after the restore did not resolve.
- **Cause:** their log times lay in the second gap, and only the end of the first was exempt.
- **Fix:** a year around every gap's edge that follows the first gap's start is exempt.
- **Test:** `LossDeclarationTest.keyHandlesAroundASecondRestoreResolveToACommitInItsBackup`.
