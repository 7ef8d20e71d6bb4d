# `health` passed while a broker had the former controllers

**Found by** an independent tester of the operator's tools. A controller's replacement missed one broker's file. Half or all of the commits then ended `UNKNOWN`, and `health` passed.

**Cause.** `health` checked that the controllers hear each broker, but not the reverse.

**Fix.** Each node reports its controller ids, and the elected groups whose leader it does not hear. A difference in the first is `CONTROLLERS_DIFFER`. The second is `NODE_ISOLATED`, which also covers a wrong address once that controller leads.

**Cost.** Two fields of [`GroupStates`](false-healthy-during-election.md).

**Tests.** `ClusterSurveyTest.reportsNodesWithDifferentControllers` and `reportsNodeThatDoesNotHearALeader`; with real nodes, `ControllerReplacementIT.healthNamesABrokerWithAnOutdatedControllerList`.
