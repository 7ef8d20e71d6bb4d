# A key store's compaction filled the disk

- **Found by:** a review of the code.
- **Showed:** in a test with 3 MiB free, a compaction of 8 MB ran until ENOSPC.
- **Cause:** RocksDB checks the free space only after such an error, and reopening forgets the error.
- **Fix:** the stores share an `SstFileManager` whose limit follows the free space, so a compaction that would leave less than 32 MiB is postponed. Write stalls are off, since no write uses RocksDB's buffers.
- **Cost:** lookups probe more files while a compaction is postponed.
- **Test:** `FullKeyStoreTest.compactionThatDoesNotFitNeitherFillsTheDiskNorBlocksCheckpoints`.
