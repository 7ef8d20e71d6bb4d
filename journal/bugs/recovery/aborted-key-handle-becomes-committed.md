# After a restore, a key handle could change from `ABORTED` to `COMMITTED`

- **Found by:** an independent tester of the core, by reading.
- **Showed:** a handle closed its key in the lost interval. After `loss acknowledge` the key committed, and the handle resolved to that commit.
- **Cause:** a stored commit answered every handle of its key, also one from before a loss that preceded the commit.
- **Fix:** such a handle gets `OUTCOME_LOST`. A reviewer showed that the first fix missed the handles of an earlier restore of the same backup, whose log times can be higher; they now get it too.
- **Test:** `LossDeclarationTest.abortedKeyHandleDoesNotResolveAsALaterCommit` and `keyHandleOfAnEarlierRestoreDoesNotResolveAsALaterCommit`.
