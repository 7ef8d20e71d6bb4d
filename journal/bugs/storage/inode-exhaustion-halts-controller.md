# A disk without inodes halted a controller

- **Found by:** an independent tester.
- **Showed:** it halted at its next checkpoint, and could not start.
- **Cause:** usable bytes were the only measure of space.
- **Fix:** every write of a key store reports ENOSPC as a full disk. Opening first creates some files as a probe, and without space opens the store read-only until a later write finds some. The reserve includes 32 empty files. Quotas take the same path, but were not tested.
- **Cost:** 33 inodes per node.
- **Test:** `FullKeyStoreTest.opensAndServesReadsWithoutInodesAndWritesOnceTheyReturn` and `dropsATableWithoutInodes`, `SpaceReserveTest`.
