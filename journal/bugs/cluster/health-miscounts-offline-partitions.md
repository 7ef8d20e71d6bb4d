# A new topic hid an offline partition from `health`

**Found by** an independent tester of the operator's tools. While a client created topics, `health` passed although a partition had lost its quorum.

**Cause.** It subtracted the nodes' counts of served partitions from an earlier count of all partitions.

**Fix.** It compares group ids; see [the false health during an election](false-healthy-during-election.md), also for the cost.

**Test.** `ClusterSurveyTest.newPartitionHidesNoOfflineOne`.
