# librdkafka's deprecated listing omitted groups after a broker's restart

- **Found by:** an independent reviewer of the fix for [ListGroups](list-groups-omits-moving-partitions.md), which caused it.
- **Showed:** after a restart, `AdminClient.list_groups` returned only some groups, without an error.
- **Cause:** that call drops a broker's error, and its groups, if another broker succeeds.
- **Fix:** only that call uses version 0, which now gets the groups of recently lost partitions instead of the error.
- **Cost:** it can report a group twice in those 10 s.
- **Not covered:** it still hides the error of a broker that alone cannot reach a coordinator for 2 s.
- **Test:** `GroupListingTest.legacyLibrdkafkaListingGetsGroupsInsteadOfAnError`.
