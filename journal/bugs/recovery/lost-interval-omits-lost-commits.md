# The lost interval started after the lost commits

- **Found by:** an independent tester of the recovery. The second case was found by looking for the same mistake.
- **Showed:** a shard's leader froze for 12 s while the other controllers committed ten orders, and then lost their disks. After `verdict recover`, the reported interval started after all ten,
  so the runbook did not stop their retries, and one was delivered twice. A rollback that a client reported 15 s after the nodes had started had the same effect.
- **Cause:** the interval started at the log's last `SetWallClock`. A deposed leader appends one when it resumes, and so does every leader after a rollback.
- **Fix:** the entry that declares a loss first sets the clock back to the last time in the entries that are proven to precede the loss (`DataLossHistory.createLossEntry`).
  For a recovery or a restore, that is the replica's stored commit index. For a rollback, it is the commit index at the process's start. The record is of cluster version 2, so every release applies it alike.
- **Limit:** the times are those of the controllers' clocks. A clock that is 15 s fast moves the start by 15 s, and log time cannot replace it, because an operator compares the interval with an application's records.
- **No fix exists for that limit:** a cluster whose controllers are five minutes fast has the same messages and disks as one that runs five minutes later, and whose brokers and clients are slow. Any margin fails for a larger error.
  The minimum of all machines' clocks would cover only the errors that some node does not share, and one slow clock would make the interval useless.
- **Cost:** none. The summary of a node has one more tagged field. With a summary that release 0.4 wrote, the interval starts in 1970.
- **Test:** `LostIntervalTest`.
