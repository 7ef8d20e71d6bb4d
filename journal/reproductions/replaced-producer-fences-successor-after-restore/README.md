other

# After a restore, a replaced producer reopens by itself, commits, and permanently fences its successor

- **Promise:** docs/guarantees.md (Fault model) says of a producer with a `transactional.id` that runs through a loss: "It does not reopen by itself, because it could fence a successor whose epoch was lost". docs/recovery.md implies the same. Also N13 ("never fences its successor") and B7.
- **Trigger:** producer A opens, a backup is taken, and B replaces A and commits. A is idle, so it has not learned of its fencing. Both keep running through the restore (although the runbook stops the clients; that of a recovery does not). A then begins a transaction first.
- **Cause:** `ProducerEpochManager.handleLoss` spares a transactional id, but `TransactionDriver` calls `reopenEpoch` for any lost epoch: in `processFlushes` (new in 61fca6c0), and in `onWriteFailed` and `receiveStatus` (older, so the build before it fails too). A's epoch is the latest in the restored state, so its reopening succeeds. B names an epoch that the shard does not know, and gets `PRODUCER_FENCED`. Either the reopening or the documents must change.
- **Expected:** A never commits again.
- **Observed:** A gets `Aborted, Committed, Committed`, and its records are visible. B gets `Aborted`, and then only `FENCED`.
- **Repeats:** 3 of 3 runs. `CONTROL=1` opens B before the backup, and passes.
