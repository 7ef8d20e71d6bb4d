# `health` passed during an election

**Found by** an independent tester of the operator's tools. `verdict health --wait` printed "Healthy." while a wiped controller was still a learner. Stopping the next controller, as the manual then allows, left no quorum.

**Cause.** Only a group's leader reported it as under-replicated, and between two leaders nobody did. The client's evidence of a quorum lasts 2.4 s, so it hid the election. Partitions were counted, but a partition that two leaders counted hid one that none served.

**Fix.** Each node lists the groups that it leads with a quorum, and whether each is fully replicated (`GroupStates`, wire version 3). The controllers list the partitions that exist, including those that the client may not describe. Health needs a leader's report for every group id; an elected group without one is `LEADER_MISSING`, after a second survey. Nodes of older releases are still counted, now for the elected groups too.

**Rejected.** Letting each node report its own learners: that shows no voter that lags.

**Cost.** One more request per node and survey. Without `--wait`, `health` can fail during an election. While older nodes run, two of them can still count the same group.

**Tests.** `HealthSurveyTest.reportsGroupsBetweenTwoLeaders`, `ClusterSurveyTest`.
