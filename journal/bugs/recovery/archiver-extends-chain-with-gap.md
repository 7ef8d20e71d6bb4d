# The archiver reported restore points after a gap in the store

- **Found by:** an independent tester of the backups.
- **Showed:** the store lost its last 2 s of objects. 80 s later the points were "0 s old", and none could be restored.
- **Cause:** `ChainWriter` continued from a cached manifest. A survey that met the gap ended the archiver at each start.
- **Fix:** the predecessor is checked before a manifest is written, so the chain continues from what the store has. The predecessor and the new objects are checked again afterwards, and each survey lists the first and the last directory of manifests.
  A gap marks the chain as damaged, and a new chain begins. A standby waits for that chain, and answers no promotion while it is ahead of the store.
- **Later:** [a background check](archiver-misses-lost-data-object.md) finds the loss of other objects.
- **Cost:** two reads of a manifest for each point, one byte of each new object, and a few listings a minute.
- **Test:** `BackupContinuityTest`, and `PromotionFaultTest.refusesAStandbyThatIsAheadOfItsStore`.
