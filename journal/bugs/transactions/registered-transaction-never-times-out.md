# A registered transaction without a stored write never timed out

- **Found by:** an independent tester of the later fixes.
- **Showed:** `txn latest` reported `OPEN` 35 s after the timeout. No reader was blocked.
- **Cause:** a broker was killed between a write's registration and its append, so no partition knew the transaction.
- **Fix:** `OrphanedTransactions` also aborts one that no partition inquires about, once all its partitions have had a quorum for its whole timeout.
- **Test:** `RegisteredTransactionTest.timesOutIfNoPartitionEnforcesItsTimeout`.
