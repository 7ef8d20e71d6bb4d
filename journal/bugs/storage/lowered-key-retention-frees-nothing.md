# Lowering the key retention freed nothing

- **Found by:** an independent tester.
- **Showed:** after a change from 30 days to 1 minute, the keys stayed.
- **Cause:** a generation was dropped by its planned end under the old retention.
- **Fix:** generations get timestamps too (`GenerationTimestamps`). Earlier releases add keys without them, so the store records the log index up to which they are complete, and a later snapshot stamps every generation with its own log time. During a copy, timestamps drop no generation.
- **Cost:** a record per 10 s and one per checkpoint, which release 0.2 ignores. Keys from before an upgrade or a copy of records count as committed at that time, or at their generation's end if that is earlier.
- **Test:** `KeyRetentionTest.loweredRetentionDropsAGenerationByItsNewestKey`, `RocksDbStoreTest.generationWithUnstampedKeysExpiresByTheTimeOfTheSnapshot`.
