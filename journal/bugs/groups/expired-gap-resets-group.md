# After a restore, retention reset a group that had consumed everything

- **Found by:** an independent tester of the operator's tools.
- **Showed:** a group had committed the end of an idle partition. After a restore its old records expired, and the group skipped all 10 later ones under `auto.offset.reset=latest`.
- **Cause:** the log start moved to the end of the [offset gap](../recovery/restore-reuses-offsets.md), so the offset at the gap's start was out of range.
- **Fix:** an offset is out of range only if the first offset after its gap is. Rejected: holding the log start at the gap's start, which would not cover compaction and DeleteRecords.
- **Cost:** a fetch may succeed below the reported log start.
- **Test:** `ExpiredGapFetchTest`.
