# A leader's damaged MANIFEST halted every rebuilding controller

- **Found by:** an independent tester.
- **Showed:** a controller with a new disk halted 10 to 14 times in 100 s.
- **Cause:** only table files were verified, and the store was closed and replaced before the copy was opened.
- **Fix:** before the store is closed, the received MANIFEST must consist of whole records with valid checksums, and the copy must open read-only. Otherwise records are copied. Halting the source was rejected: during a rebuild of one of three controllers, that loses the majority.
- **Cost:** a copy is opened twice. The source finds its damage only when it next opens the store.
- **Test:** `StoreFileCopyTest.copiesRecordsIfTheManifestIsDamaged`.
