wrong answer: a restored cluster answers `COMMITTED` for orders that it does not have

**Promises:** R1, R12 (a transaction after the restore point gets `OUTCOME_LOST`, and a `COMMITTED` one is delivered) and R10.

**Trigger:** one cluster has two backups at different URLs, such as a nightly `backup create`, which gives each the point `1-2`. The operator interrupts the restore of Tuesday's backup, and restores Monday's into the same directory. No rollback is needed.

**Cause:** `NodeRestorer.openDirectory` identifies an incomplete restore by point id, cluster id and history id, which both backups share. It therefore resumes instead of refusing the directory, as it does for another point of one URL. The marker needs the identity of the manifest, such as its time or hash.

**Expected:** Monday's state, or "The data directory is not empty".

**Observed:** the command prints "Restored node 1 as of MONDAY", and health passes. The key store has some of Tuesday's keys, so their retries get `COMMITTED` with `duplicate` and store nothing, although no consumer gets those orders (13 of 60).
With `INTERRUPTED_ID=11`, a broker keeps Tuesday's entries and gets no restored membership. Its partition then has no leader, or with `BROKER_COUNT=3` it halts with "Conflict with a committed entry".

**Repeats:** 2 of 2 for the wrong answer, and 4 of 4 for a broker. A kill before the first imported key table misses the bug. `CONTROL=1` empties the directory in between, and passes.
