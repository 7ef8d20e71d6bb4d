# After a recovery, a reader got a deferred record twice

- **Found by:** an independent tester of the recovery. An earlier tester had seen the reverse case, seven records at an earlier offset than `Committed` had reported.
- **Showed:** a broker stopped while a slow transaction was deferred. The transaction committed, a reader got its copy, and the other two disks were lost. The recovered partition copied the record again, behind the offset gap.
- **Cause:** a survivor that has a deferral without its copies cannot tell whether the lost entries had them.
- **Fix:** the plan appends an abort marker for every transaction that is deferred at the end of the surviving log, directly after `MarkRecovery`, and lists those transactions.
  `Committed` reports the offsets of the copies, so the records count as lost with the entries that held them. The audit knows such a marker by its index, and names the commit as lost instead of as a contradiction.
- **The reverse case:** a survivor without the deferral delivers the records at their first offsets, once. It cannot know that they moved. Such a transaction was open at the recovery, so the audit lists it, and its line now says that the offsets may differ.
- **Cost:** a reader that had not reached the copy no longer gets the records, although the surviving disk has them. The operator must reconcile them like the other lost records.
- **Tests:** `DeferralRecoveryTest`, and `RecoveryAuditTest.namesACommitWhoseDeferredRecordsTheRecoveryDropped`.

## Options that were rejected on paper

| Option | Defect |
|---|---|
| Copy the records below the offset gap | With two deferred producers, the lost log may have had them in the other order, so a reader between them gets one twice. |
| Undo the deferral | Only readers that start again from an earlier offset would get the records. A partly copied transaction would change its order, and the snapshots of earlier segments already hide those offsets. |
| Move the records of the reverse case behind the gap | Readers that got them at their first offsets would get them twice. |
| List the dropped batches in `Findings`, with their offsets | A plan starts with a UUID, so it cannot have tagged fields. The report reads the plan's edits instead. |
