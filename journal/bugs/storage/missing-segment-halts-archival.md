# A missing segment file halted a returning broker at every start

- **Found by:** an independent reviewer of [an earlier fix](../recovery/recover-deletes-unknown-newer-replica.md).
- **Showed:** a broker that had missed `recover`, and lacked a segment file, halted with `NoSuchFileException`.
- **Cause:** the archival links every segment, a failure is fatal, and each start repeats it.
- **Fix:** it omits missing segments. If the file system refuses a hard link, the file is copied.
- **Cost:** such a copy needs space, and delays other segment writes.
- **Test:** `NodeStorageTest.archivesALogWithAMissingSegment`. The copy has no test.
