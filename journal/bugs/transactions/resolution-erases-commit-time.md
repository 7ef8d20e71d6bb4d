# Resolving a key handle erases the key's commit time

- **Found by:** an independent tester of `txn show`.
- **Showed:** exactly the orders that had been `UNKNOWN` had no commit time once the shard had deleted their log entry.
- **Cause:** a resolved handle makes its key permanent with a second record, which had no time and hid the first.
- **Fix:** from cluster version 5 on, that record has the time.
- **Cost:** a new log record and a new stored record. Keys that were resolved earlier stay without a time, and so does one that is resolved before the store's reads can see its commit.
- **Test:** `KeyRetentionTest.resolvedKeyKeepsItsCommitTimePermanently`.
