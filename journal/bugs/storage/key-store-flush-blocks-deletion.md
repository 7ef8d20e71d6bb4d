# Deleting a topic freed nothing below 128 MiB

- **Found by:** an independent tester.
- **Showed:** on a node with both roles and 100 MiB free, a deleted topic of 500 MB kept its space.
- **Cause:** segments are deleted after a checkpoint, which waits for the key stores' flushes, which waited for 128 MiB.
- **Fix:** a flush or an import needs the size of its entries plus 1 MiB, and reopening needs 1 MiB.
- **Cost:** below 128 MiB, each attempt measures its entries first.
- **Test:** `FullKeyStoreTest.flushNeedsOnlyTheSpaceOfItsEntries`.
