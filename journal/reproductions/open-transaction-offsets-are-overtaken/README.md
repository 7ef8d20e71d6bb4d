loss

# A commit's offsets pass those of an earlier open transaction

- **Promise:** N7. The client guide says that the client prevents skipped input "while the earlier transaction is undecided". The Javadoc of `sendOffsetsToTransaction` says that the commit returns `Aborted` "if another transaction of this producer has offsets for one of these partitions and no outcome yet".
- **Trigger:** no fault. Two polls are handled in overlapping transactions, which the guide advises against. The second commits while the first has its offsets but no commit call. The first then aborts.
- **Expected:** the second aborts.
- **Observed:** it commits. The group's offset is 20, and the output has 10 records.
- **Cause:** `OffsetSender.addWrite` compares only with `writes`, which a transaction enters at its commit call. Offsets that are buffered in `TransactionState` are not compared. Fix it together with `later-offsets-overtake-and-skip-input`, by registering offsets in `sendOffsetsToTransaction`.
- **Repeats:** 2 of 2 runs; it is deterministic. `CONTROL=1` passes.
