# A checkpoint kept the consumer offsets of a transaction that a recovery aborted

- **Found by:** a reviewer, by reading. An independent tester of the recovery then showed it on real processes.
- **Showed:** a partition of `__consumer_offsets` learned of a commit, and took a snapshot before it had the marker. A recovery then lost the decision, found no marker, and aborted the transaction.
  Its output was never delivered, but its offsets stayed, so the group skipped that input.
- **Cause:** a pushed outcome applied the transaction's keyed writes to the table that snapshots store. That assumed that an outcome never changes.
- **Fix:** a keyed write reaches that table only at its marker, which is also what proves a commit to a recovery. The group coordinator still gets the outcome at once, and a new coordinator replays the committed writes that follow the table.
- **Cost:** a committed write stays in the queue of unstable writes until its marker is applied.
- **Test:** `KafkaWriteTest.snapshotKeepsNoKeyedValueOfACommitWithoutAMarker`.
