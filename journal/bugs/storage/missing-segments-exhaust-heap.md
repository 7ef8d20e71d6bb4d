# Repairing whole segments exhausted the heap

- **Found by:** an independent tester.
- **Showed:** a broker with eight emptied segments of 110 MiB ended with `OutOfMemoryError`.
- **Cause:** `LogRepair` collected a whole range before it wrote any of it.
- **Fix:** it writes each batch, and reads it back before it fetches the next. The repair also rewrites damaged index points, or each batch would scan the segment. Storage does not know the entries' offsets, so these points carry upper bounds. `PrefixDownload` had the same mistake where the peers had deleted the range's start. Above 256 KiB it now only measures the rest, which locates it in the file for a repair in batches.
- **Cost:** an fsync per batch. A read by offset or timestamp still scans the repaired range, once instead of once per step.
- **Test:** `RaftReplicationTest.repairsACorruptRangeThatALaggingFollowerNeeds`, `StorageCorruptionTest.repairOfAnEmptiedSegmentRestoresItsIndexPoints`, `CorruptPrefixTest.retainedPartOfAnEmptiedSegmentIsRepairedOnDisk`.
