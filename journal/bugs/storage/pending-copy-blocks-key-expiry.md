# A partial copy of a key store never expired

- **Found by:** an independent tester of the fixes for full disks.
- **Showed:** a controller that filled during a copy stayed full after `key.retention.ms` was lowered.
- **Cause:** the copy waited for space, and its files and records could not expire before it ended.
- **Fix:** the leader reports its applied index and log time with its key horizon, which dates the copy. Once the horizon passes that time, every copied key has expired or will be replayed by the log. The received files are then deleted, and generations expire by their timestamps again. Continuing the copy in the reserve was rejected, since a large store would only stop later.
- **Cost:** the copied keys count as committed when the disk filled, or at the controller's last restart if that is later. Records from release 0.1 cannot be dated.
- **Test:** `FullKeyStoreTest.pausedCopyExpiresAndThenResumes`.
