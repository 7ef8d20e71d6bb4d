# A delayed query with a creation time denied a commit

- **Found by:** an independent tester of the core.
- **Showed:** a `lookupKey` or `resolveKey` that was pending across a restore, or for longer than the key retention, answered `NOT_FOUND` or `CLOSED` for a committed key.
- **Cause:** the client computed the key's age once, and resent that request until its timeout.
- **Fix:** a negative answer with a limited coverage counts only if it arrived within 1 s. Otherwise the client asks again with the current age. Each repetition adds a growing margin to the age and to that time, so a slow cluster still answers.
- **Limit:** the delayed resolution still closes the key. That only refuses a second commit. See [its effect on calls without the time](../recovery/delayed-resolution-aborts-lost-key.md). Each query with the creation time gets `EXPIRED` or `OUTCOME_LOST`.
- **Test:** `KeyHorizonTest.delayedQueryDoesNotDenyAnExpiredCommit`.
