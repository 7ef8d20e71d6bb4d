# A key handle with an old creation time got `OUTCOME_LOST` for a stored commit

- **Found by:** an independent reviewer of [an earlier fix](aborted-key-handle-becomes-committed.md).
- **Showed:** a handle that was issued after a restore, for a key created an hour before it, did not resolve although the key had committed since.
- **Cause:** the key's age moves the handle's log time into the gap of the loss, and the fix allowed only 60 s for that.
- **Fix:** it allows a year. A handle of an earlier restore of the same backup falls into that year with a probability below 1 in 100,000.
- **Test:** `LossDeclarationTest.abortedKeyHandleDoesNotResolveAsALaterCommit`.
