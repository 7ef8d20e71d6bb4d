# A key handle resolves as `ABORTED` although its key precedes the cutover

- **Found by:** an independent tester of the migration from Kafka.
- **Showed:** an HTTP commit or `txn commit --key` with a creation time returned `UNKNOWN` before any producer was open. Its handle then closed the key, although the order may have committed on Kafka.
- **Cause:** `KeyHandle.createWithoutLogTime` dropped the fact that the call had a creation time, and only dated handles are compared with a cutover.
- **Fix:** both callers pass that fact. A dated handle with the log time 0 precedes every cutover, so it gets `EXPIRED` unless its key is stored.
- **Cost:** after a cutover, such a handle gets `EXPIRED` for a new key too. Resolving the key with its creation time gives the answer.
- **Test:** `HttpCommitIT.givesAResolvableHandleIfNoProducerOpens`.
