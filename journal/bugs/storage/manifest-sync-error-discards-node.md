# One failed fsync made a controller discard its logs

- **Found by:** an independent tester.
- **Showed:** after one EIO from the fsync of a MANIFEST, the restart reported a missing table file, and the next one set all logs aside. On a majority, that lost the state log.
- **Cause:** RocksDB deletes an ingested file when that fsync fails, although the MANIFEST's record stays readable.
- **Fix:** every file is ingested from `ingesting.part`, a link that stays until the ingestion succeeds or the store is opened again. If the MANIFEST lists a missing file, that link takes its name, and RocksDB checks its unique id. Of other missing files, only a table file, the MANIFEST and CURRENT count as corruption. `best_efforts_recovery` was rejected, since it silently drops any missing file.
- **Cost:** one rename per file, and a store ingests one file at a time.
- **Test:** `RocksDbStoreTest.restoresTheFileOfAFailedIngestion` and `fileOfAFailedIngestionDoesNotReplaceAnotherMissingFile`.
