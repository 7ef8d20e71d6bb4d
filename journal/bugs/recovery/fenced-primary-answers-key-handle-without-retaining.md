# A key handle got `COMMITTED` from a fenced primary, and later `EXPIRED` from the standby

- **Found by:** an independent tester of the fixes of the backups.
- **Showed:** with `key.retention.ms`, a handle that was first resolved after the fence lost its answer when the key expired on the standby.
- **Cause:** the first answer to a handle logs `RetainKey`. A sealed shard logs nothing, but answered every stored commit.
- **Fix:** if keys expire, a sealed shard refuses that first answer with `NO_QUORUM`. Lookups, and the handles of retained or closed keys, still get theirs.
- **Rejected:** refusing it with permanent keys too, which would undo the answers of every fenced primary with the default settings.
- **Still open:** a primary with permanent keys answers without a retention, so the key expires if the standby gets a key retention.
  `FencedPrimaryTest.answerToAKeyHandleOutlastsAKeyRetentionOfTheStandby` is expected to fail.
- **Cost:** those handles get their outcome only from the standby.
- **Test:** `FencedKeyRetentionTest`.
