# The status page named topics that its user could not describe

- **Found by:** an independent tester of the operator's tools.
- **Showed:** with only `describe` on the cluster, `GET /v1/cluster` gave the topic, partition and offset of a blocking transaction.
- **Cause:** the survey has the node's permissions, and is shared by all viewers.
- **Fix:** each response is filtered by the rule of the native metadata. The count of partitions stays complete.
- **Cost:** one more task on an event loop per request.
- **Test:** `HttpSecurityIT.namesOnlyTheBlockedTopicsThatTheRequesterMayDescribe`.
