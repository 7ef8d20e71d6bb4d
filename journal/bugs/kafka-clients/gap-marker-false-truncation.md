# Compacted offsets had leader epoch 0

- **Found by:** an independent tester.
- **Showed:** after a rolling restart, four groups resumed at offset 1 instead of their committed offsets.
- **Cause:** the leader epochs were trimmed at the first stored write, which is above the compacted records. Gap markers then carried epoch 0, which another replica reported as ending at its first record.
- **Fix:** the epochs are trimmed at the log start offset. An epoch that is already forgotten is reported as -1, which clients do not validate. OffsetForLeaderEpoch answers epoch 0, which no leader has, with the log end, because groups have committed it.
- **Cost:** a compacted partition keeps one pair of numbers for each leader epoch with writes.
- **Test:** `CompactionTest.keepsTheLeaderEpochsOfCompactedOffsets`, `OffsetQueryTest.positionWithEpochZeroIsNotTruncated`.
