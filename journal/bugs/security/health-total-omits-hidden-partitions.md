# `health` printed "2 of 0 partitions" for a restricted user

- **Found by:** an independent tester of `recover`.
- **Cause:** the offline count came from the nodes, and the total from metadata that was filtered by the user's ACLs.
- **Fix:** the total includes the nodes' list too.
- **Test:** `ClusterSurveyTest.totalIncludesPartitionsThatTheClientMayNotDescribe`.
