# A backward step of the wall clock during a call committed an expired key twice

- **Found by:** an independent tester of the core.
- **Showed:** an HTTP node's clock stepped back 10 minutes during the commit of an expired key with a correct `key_created_at`. The key committed again.
- **Cause:** the client computed the key's age from its wall clock whenever it sent a request. Native callers, lookups and resolutions had the same bug.
- **Fix:** `KeyCreationTime` measures the age when the call starts, and advances it by the monotonic clock too. The HTTP service reads its clocks directly before the call.
- **Limit:** a step within the few instructions between those two readings still lowers the age.
- **Tests:** `KeyHorizonTest.backwardClockStepDuringACommitDoesNotLowerTheAge` and `backwardClockStepDuringAQueryDoesNotLowerTheAge`.
