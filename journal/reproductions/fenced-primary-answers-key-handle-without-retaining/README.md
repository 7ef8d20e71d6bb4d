wrong answer: a key handle gets COMMITTED from the fenced primary, and later EXPIRED from the standby

**Promises:** G5 and B3. docs/guarantees.md says that the first answer for a key handle within `key.resolve.window.ms` is permanent, and the planned promotion says "Nothing is lost".

**Trigger:** the cluster has a `key.retention.ms`. The key has committed, and its handle is first resolved on the primary after the fence. Applications do that for their `UNKNOWN` outcomes until they move to the standby.

**Cause:** new in 84f08097. `KeyManager.answerRequest` logs `RetainKey` before it answers a handle. `answerFromSealedStore` answers every stored commit, although a sealed shard cannot log that record, so the standby lets the key expire.
It could refuse the resolution of a handle whose commit is not `permanent()`, if keys expire.

**Expected:** the standby answers `COMMITTED` permanently, or the primary gives no answer.

**Observed:** `COMMITTED` on the primary, and `EXPIRED` on the standby after the retention. No records are lost.

**Repeats:** 2 of 2, in about 4 minutes each. With `CONTROL=1`, the handle is resolved before the fence, and stays `COMMITTED`.
