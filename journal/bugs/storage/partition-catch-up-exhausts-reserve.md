# The catch-up of many partitions used up the disk reserve

- **Found by:** an independent tester of the fixes for full disks.
- **Showed:** a full broker that lagged 5 MiB on each of 100 partitions fell to 0 bytes, and could no longer write the checkpoint that deletes a topic.
- **Cause:** each backlog was compared on its own with a periodic sample of the free space, which omitted accepted but unwritten entries.
- **Fix:** a node's `SpaceBudget` subtracts what its WAL and segments have yet to write. In the last quarter of the reserve, all backlogs together get half of the free space.
- **Cost:** three `LongAdder` updates or fewer per entry, not measured. A partition whose quorum needs a replica beyond that limit is unavailable. A last append of up to 16 KiB is exempt, so that markers and a new leader's first entry are stored.
- **Test:** `NodeStorageTest.unwrittenEntriesCountAgainstTheReserve`.
