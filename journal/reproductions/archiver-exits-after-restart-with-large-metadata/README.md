Severity: other (the backup ends permanently, and its standby must be rebuilt)

# A running archiver takes a restart for a rollback if the metadata exceeds 1 MiB

- **Promise:** R3, "`run` retries for as long as a node or the store fails". docs/backup.md names this exit only for an archiver that is down while retention deletes entries. Here the archiver runs and is current.
- **Trigger:** the metadata's snapshot exceeds 1 MiB (8,000 ACLs here; the limit is 36 MiB). Ten small changes follow, 5 s apart. Then every node stops and starts, as for maintenance or in a power failure.
- **Cause:** bfc2a4a2 treats any deleted entry of a digest as a lack of proof. The metadata's digests span its last 32 to 64 entries, however old they are.
  `Controller.trimLog` compares `sizeBytes`, which includes the segment's snapshot, with 1 MiB. So it rolls a segment at every 10 s tick that follows a change, and keeps three.
  The first entries of the digests are then permanently deleted, although the newest ones remain. `HistoryCheck.checkManifest` needs a surviving process, even if every shard's digest matches.
- **Expected:** the archiver continues.
- **Observed:** "The cluster may have been rolled back: since the manifest 1-104, retention has deleted its last entries, and the nodes [1] have restarted or are unreachable". Every later archiver exits in the same way.
- **Possible fixes:** accept the cluster if a shard's digests match, or keep the metadata log's last 64 entries. Comparing `entryBytes` in `trimLog` would remove the usual case.
- **Repeats:** 2 of 2 at dc47f003. With 500 ACLs (`CONTROL=1`), the archiver continues. With SIGKILL directly after the changes it was 1 of 2, probably because no checkpoint had followed the deletion.
