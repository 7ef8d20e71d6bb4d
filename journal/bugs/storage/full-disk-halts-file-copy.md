# A controller halted when its disk filled during a copy

- **Found by:** an independent tester.
- **Showed:** "Halting: No space left on device" during a rebuild.
- **Cause:** the copy's writes, and RocksDB's options file, did not classify ENOSPC, and nothing retried an import.
- **Fix:** `DiskSpace` classifies ENOSPC and EDQUOT for every write. A copy that runs out of space resumes from its durable progress, as after a restart. Repeating only the chunk would lose the earlier chunks of an unfinished table file.
- **Cost:** one file or key range is copied again; from a source of release 0.1, everything.
- **Test:** `FullKeyStoreTest.copyResumesAfterRunningOutOfSpace`.
