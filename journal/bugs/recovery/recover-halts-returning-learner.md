# A learner that was down during `recover` halted at every start

- **Found by:** an independent tester of the operator's tools.
- **Showed:** a partition lost two of three disks during a move, and its destination was down. `recover` succeeded. The destination then halted with "Conflict with a committed entry".
- **Cause:** a learner is in no membership, so the recovery did not wait for it. It had applied entries beyond the end of the survivor's log.
- **Fix:** [the check of the members](recover-learner-outvotes-survivor.md) also covers every broker of the partition's placement.
- **Rejected:** archiving a replica at a conflict. It would hide a broken invariant, and lose the learner's records.
- **Cost:** a permanently lost destination needs a substitute with an empty data directory.
- **Tests:** in `LearnerRecoveryTest`, `waitsForAnUnreachableLearner`, `waitsForAnUnreachableLearnerIfTheMetadataLogIsLostToo` and `acceptsASubstituteForALostLearner`.
