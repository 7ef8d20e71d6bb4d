# A controller could not start on a full disk

- **Found by:** an independent tester.
- **Showed:** "Cannot extract RocksDB into java.io.tmpdir", where both directories share a disk.
- **Cause:** the library has 17 MB, and the reserve had 4 MiB.
- **Fix:** a controller's reserve has 24 MiB. If the temporary directory is unusable, the library is extracted into the data directory. Unpacking it in the distribution would need a copy per platform.
- **Cost:** 20 MiB per controller.
- **Test:** `SpaceReserveTest`.
