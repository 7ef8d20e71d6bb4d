# Each repetition of `recover` discarded the copy of a full survivor

- **Found by:** an independent reviewer of [the fix for full survivors](bug-recover-fails-with-full-survivor.md).
- **Showed:** a compacted partition whose copy took 95 s failed three consecutive commands. Each archived the partial copies.
- **Cause:** a learner that was copying the survivor counted as an incomplete survivor, which its own source superseded.
- **Fix:** a lagging learner is kept if the best survivor also has the most records.
- **Test:** `ReplicaInventoryTest.supersedesAnIncompleteReplicaUnlessItIsALaggingLearner`.
