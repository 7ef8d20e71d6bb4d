# A partition that `recover` recreated kept its groups' offsets

- **Found by:** an independent tester who reviewed the fixes of restore and `recover`.
- **Showed:** a group whose offsets had no leader epoch got 51 of the 60 records of a transaction from after the recovery.
- **Cause:** the log restarts at offset 0 under the same topic id, so the earlier offsets stayed valid.
- **Fix:** each committed offset stores its partition's Raft group id in a tagged field (`OffsetOrigins`). A coordinator loads an offset
  of a replaced log as 0, and reloads when a partition is recreated. Rejected: a new topic id, which discards the offsets of intact
  partitions; and deleting the offset, after which `auto.offset.reset=latest` skips records.
- **Cost:** 7 bytes per stored offset. Every coordinator reloads once per recreation.
- **Not covered by the rewind:** an offset that an earlier release stored. From cluster version 3, [no offset is reused](../recovery/lagging-survivor-keeps-group-offsets.md), which covers it.
- **Test:** `GroupCoordinatorTest.rewindsOnlyOffsetsThatPrecedeTheRecreationOfTheirPartition`.
