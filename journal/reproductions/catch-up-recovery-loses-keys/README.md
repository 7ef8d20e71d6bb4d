# A recovery during a compacted follower's catch-up loses keys

The follower has every key, misses a compaction, and installs a snapshot. The other two disks are lost before it has copied the compacted records.
[The bug's file](../../bugs/recovery/catch-up-recovery-serves-overwritten-values.md) has the cause and the fix.
