# A controller that missed the restore hid the loss

- **Found by:** an independent tester who reviewed the fixes of restore and `recover`.
- **Showed:** a controller that had been down since the backup returned with its own disk. The shards that it led resolved lost,
  committed keys as `CLOSED`.
- **Cause:** its disk equalled its backup, so no witness conflicted. Only a leader with a `RestoreMarker` declares the loss.
- **Fix:** a restored node first sends `RestoreNotice` to a peer that it last witnessed before the backup. A controller that was not
  restored from that backup closes a controller's connection on it, while starting and while serving, so it gets no vote. Rejected:
  adopting the peer's marker, since that log still has the unproven entries that a restore removes; and discarding its logs, which a
  trial restore could provoke. A broker whose disk equals its backup still joins.
- **Cost:** one message. A controller that is restored alone no longer joins unrestored ones, even if they did nothing since. The check
  needs release 0.3 on both controllers, and a stored position of the late one in the restored one's backup.
- **Test:** `ConflictingHistoryTest.controllerThatIsDownSinceTheBackupLeadsNothing`.
