# The original directory of a substituted learner halts at every start

- **Found by:** an independent reviewer of [the wait for every replica](recover-halts-returning-learner.md).
- **Showed:** `recover` ran with an empty substitute for the destination of a move. When the original directory returned, the broker halted with "Conflict with a committed entry", and archived nothing.
- **Cause:** `RaftHost.recoverGroups` retires only the directories of lost voters. A learner is in no membership, so it keeps the entries that it applied beyond the survivor's end.
- **Tried:** only the reproduction in the simulator. No fix was attempted.
- **Idea:** also retire the former directories of each placed node of a recovered group. The survivor's membership does not have their ids.
- **Test:** `LearnerRecoveryTest.archivesTheOriginalDirectoryOfASubstitutedLearner`, expected to fail.
- **Since [offline recovery](../../decisions/offline-recovery.md):** fixed. The original directory is of an earlier generation, so it joins no group, stays unchanged, and its node names the remedy.
