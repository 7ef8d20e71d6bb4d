# After a restore, a key handle could change from `ABORTED` to `COMMITTED`

- **Found by:** an independent tester of the core, by reading.
- **Showed:** a handle closed its key in the lost interval. After `loss acknowledge` the key committed, and the handle resolved to that commit.
- **Cause:** a stored commit answered every handle of its key, also one from before a loss that preceded the commit.
- **Fix:** such a handle gets `OUTCOME_LOST`.
- **Limit:** a handle with a creation time understates its time by up to 60 s, so it is withheld only if it is that much older than the loss. Its key can commit after the loss only in a call that omits the time. Clients before 0.3 do not mark such handles, so theirs can get `OUTCOME_LOST` for a key created within 60 s after a restore; resolving the key works.
- **Test:** `LossDeclarationTest.abortedKeyHandleDoesNotResolveAsALaterCommit`.
