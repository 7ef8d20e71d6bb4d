# Transactional offsets waited on full brokers

- **Found by:** an independent tester of the later fixes.
- **Showed:** with two of three brokers full, `sendOffsetsToTransaction` blocked for `max.block.ms`.
- **Cause:** the coordinator answered a full offsets partition with a retriable error.
- **Fix:** a transactional write gets an abortable one, as on other partitions.
- **Test:** `TransactionalOffsetTest.refusesOffsetsAbortablyOnFullDisks`.
