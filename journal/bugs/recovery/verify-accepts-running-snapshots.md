# `backup verify` accepted snapshots of running nodes

- **Found by:** an independent tester of the operator's tools.
- **Showed:** after the restore of snapshots that were 100 ms apart, 44 of 1,688 committed keys had no record.
- **Cause:** the check compared only witnessed positions, which lag by up to 1 s.
- **Fix:** on SIGTERM a node writes the file `stopped` with its incarnation id, and `backup verify` fails unless that is
  the last run of every copy. `backup restore` only warns, since older backups have no such file.
- **Cost:** sound backups of killed nodes, and of releases before 0.3, fail verification too.
- **Conflict of promises:** release 0.2 promised that `verify` fails unless all nodes were copied in one stop. Its copies do not show whether a node had stopped, so passing
  the sound ones would pass this unsound one too. They still restore.
- **Test:** `BackupIT.refusesCopiesWithoutARecordedStop`.
