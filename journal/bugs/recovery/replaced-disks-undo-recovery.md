# Returning disks undid a recovery

- **Found by:** an independent tester of the operator's tools.
- **Showed:** two replaced controller directories formed their former majority, and a key committed twice.
- **Cause:** no node recorded that a directory had been replaced.
- **Fix:** a survivor retires the directories that it removes, and nodes pass that on to their peers. Each stores it as
  a witnessed position that no run contains, so a returning directory counts as an old copy. The evidence keeps the last
  incarnation id, so that it does not affect a [restored](late-node-erases-restored-cluster.md) directory of the
  same id.
- **Cost:** a message of wire version 3. As for any old copy, one witness must be reachable; until then the returning
  directories serve.
- **Test:** `ConflictingHistoryTest.directoriesThatARecoveryReplacedFormNoMajority`.
