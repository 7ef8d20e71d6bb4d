# `recover` trusted a lagging survivor, and ignored learners

**Found by** a reviewer of the code, and confirmed by an independent tester of the operator's tools. A stale controller elected itself although another survivor had every decision: 10 committed keys were gone, and that survivor halted.

**Cause.** Each replica judged by its own membership. A controller that had missed the replacement of the other four counted them as lost, and `--accept-data-loss` made it the only voter beside the healthy group. A learner was never a survivor, although it may hold entries that no surviving voter has.

**Fix.** `RecoveryProcedure` compares all replicas of a group. Only the most up-to-date ones decide whether the majority is lost, and only they remove voters (`RecoverListedGroups`). If that is a learner, it becomes a voter. Nodes of older releases still judge alone.

**Cost.** One more request per node and attempt.

**Tests.** `MetadataRecoveryTest.ignoresSurvivorThatMissedTheReplacementOfItsVoters` and `continuesFromLearnerIfNoVoterSurvives`.
