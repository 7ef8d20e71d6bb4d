# In `recover`, a learner outvoted an unreachable survivor

- **Found by:** an independent tester of the operator's tools.
- **Showed:** of five voters, three lost their disks during a move, and two were down. The command failed. The lagging voter returned first, and continued the partition with the learner: 432 of 6,000 records remained. The complete voter then halted at every start.
- **Cause:** the learner had the best log among the nodes that answered, so it became a third voter beside the two survivors. That override stayed in memory after the command had failed.
- **Fix:** `RecoveryProcedure` changes a group only if all its members have answered. It recovers the other groups, and then fails with the missing nodes. A controller that is no longer in `controllers` is not required.
- **Cost:** a voter that starts while the command runs needs a repetition of the command. A permanently lost node needs a substitute with an empty data directory, as the manual already required.
- **Test:** `LearnerRecoveryTest.waitsForAnUnreachableVoterThatALearnerWouldOutvote`.
