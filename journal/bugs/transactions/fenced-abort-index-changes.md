# A fenced abort was first reported with log index 0

- **Found by:** an independent tester of the core.
- **Showed:** a status that raced a commit and a fencing had index 0, and a later one the real index.
- **Cause:** the pending decision was completed without reading the closed epoch.
- **Fix:** `TransactionDecider` completes it with that epoch's stored decision.
- **Test:** `LogIndexTest.statusThatJoinsAFencedCommitHasTheFinalIndex`.
