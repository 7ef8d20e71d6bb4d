# The lost interval started after the lost commits

- **Found by:** an independent tester of the recovery. The second case was found by looking for the same mistake.
- **Showed:** a shard's leader froze for 12 s while the other controllers committed ten orders, and then lost their disks. After `verdict recover`, the reported interval started after all ten,
  so the runbook did not stop their retries, and one was delivered twice. A rollback that a client reported 15 s after the nodes had started had the same effect.
- **Cause:** the interval started at the log's last `SetWallClock`. A deposed leader appends one when it resumes, and so does every leader after a rollback.
- **Fix:** the entry that declares a loss first sets the clock back to the last time in the entries that are proven to precede the loss (`DataLossHistory.createLossEntry`).
  For a recovery or a restore, that is the replica's stored commit index. For a rollback, it is the commit index at the process's start. The record is of cluster version 2, so every release applies it alike.
- **Third case:** the times were those of the controllers' clocks. A clock that was 15 s fast moved the start by 15 s, and log time cannot replace it, because an operator compares the interval with an application's records.
- **Second fix:** nodes add their clocks to the position reports, and a shard's leader logs the slowest of them (`PeerClocks`). It logs again at once if that time falls, as when the first broker connects.
  This had been rejected because one slow clock widens the interval. But a wide interval only costs reconciliation, whereas a late one hides lost commits.
- **No fix exists if every node's clock is fast:** such a cluster has the same messages and disks as one that runs that much later, and whose clients are slow. Any margin fails for a larger error.
  A node counts only once it has reported to the leader's current process. The interval's end is still the time of one machine.
- **Cost:** none. The summary of a node has one more tagged field, and so has a position report. With a summary that release 0.4 wrote, the interval starts in 1970.
- **Test:** `LostIntervalTest`.
