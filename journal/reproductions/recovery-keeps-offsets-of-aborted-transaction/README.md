loss: after a recovery, a consumer group skips input whose output was aborted

**Promises:** R31 and R32 (an unproven transaction is not delivered), B5 and N7 (offsets and output take effect together).

**Trigger:** the leader of an offsets partition crashes after a checkpoint and before its next marker flush, which is at most 100 ms later. The state log loses that commit with a majority of the controllers' disks. No broker loses its disk.

**Cause:** `PartitionState.setOutcome` applies a pushed commit to `KeyedRecords` before the marker exists, and `createSnapshot` stores the resulting offset as stable, although it lists the transaction as unmarked. The recovery finds no marker and aborts the transaction. That hides the output, but nothing can undo the stored offset. By reading, only that replica has the offset, and an offline restore without a controller's part has the same defect.

**Expected:** each group's offset equals the last input whose output is delivered.

**Observed:** "group-4 has output up to input 286, but continues after input 287". The group never processes that input again. The plan lists such a transaction's offsets as undelivered, so the operator expects the input to be read again.

**Repeats:** 3 of 14 completed attempts, in three separate runs. All three hits came while other clusters loaded the same cores; five attempts on idle cores all missed the window, for a reason that was not found. **So a pass of this script proves little.** `CONTROL=1` kills the broker 1 s after the checkpoint, and passed its one run.
