# After `recover`, an aborted order can be delivered (open)

- **Found by:** reading, as the limit of [an earlier fix](bug-recover-commits-uncommitted-tail.md).
- **Showed:** in the simulator, a client got `ABORTED` while the partition was down. After `recover` it got `OUTCOME_LOST`, and the partition served the record.
- **Cause:** the survivor's log ends with a commit that the lost majority had overwritten, and partitions follow it. The same holds for a backup that lacks a controller.
- **Not fixed.** The surviving disks are the same if the majority had acknowledged that commit, so aborting it would lose committed orders. Leaving it undecided blocks the partition's readers until an operator decides it, for which no command exists.
- **Test:** `UnprovenTailTest.recoveryDeliversNoAbortedRecord`, expected to fail.
