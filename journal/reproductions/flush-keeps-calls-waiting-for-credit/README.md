# A flush keeps later calls waiting for credit until their timeout

**Promise:** L5 and L12, and docs/client-guide.md, Overload: a producer refuses a call that "has waited for credit for 5 s". Above a quota, "calls wait, and are then refused as `OVERLOADED`".

**Trigger:** one producer runs both step-by-step transactions and `commitRecords`, and has no total credit for over 5 s. The script uses a quota of 100 kB/s and no fault.
An outage of all nodes did the same without a quota: two calls of a stress run waited for 7.1 s.

**Cause:** `AdmissionQueue.drainEntries` checks the wait of only the first entry. If that is a flush, `tryAdmitFlush` keeps it until there is total credit,
and `trySkipEntry` returns false for the same reason. The calls behind it never reach `isOverloaded`, and hold their slots and `buffer.memory` meanwhile.

**Expected:** a commit, or `Unknown` with `OVERLOADED` and 0 attempts, within 5 s.

**Observed:** `Unknown` with `TIMED_OUT` after 9.0 s: "commit.timeout.ms elapsed while waiting for credit". The outcome is true, and within the 10 s.

**Repeats:** 2 of 2, and also with the client of 0.4.0 (`CLIENT_HOME`). With `CONTROL=1`, the same bytes are `commitRecords` calls, and the call gets `OVERLOADED` after 5.04 s.
