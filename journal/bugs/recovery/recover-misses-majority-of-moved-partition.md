# `recover` finds no loss if the only survivor missed a completed move

- **Found by:** an independent reviewer of [the wait for every replica](recover-halts-returning-learner.md).
- **Showed:** a partition moved from 11, 12, 13 to 14, 12, 13 while 13 was down, and 12 and 14 then lost their disks. With every node running, the command reported no loss, and the partition had no leader.
- **Cause:** 13 judges by its outdated membership. 11 has deleted its replica but kept its directory, so it does not count as lost.
- **Tried:** only the reproduction in the simulator. No fix was attempted.
- **Idea:** once every placed broker has answered, count a voter as lost if it is outside the placement and lists no replica. That is safe only with a current placement.
- **Test:** `LearnerRecoveryTest.continuesFromASurvivorThatMissedACompletedMove`, expected to fail.
- **Since [offline recovery](../../decisions/offline-recovery.md):** fixed. Only a stored replica counts as a voter.
