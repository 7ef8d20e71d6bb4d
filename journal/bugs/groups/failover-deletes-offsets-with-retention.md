# A coordinator's load deleted every offset that was committed with a retention time

- **Found by:** an independent tester of the clients and connectors.
- **Showed:** an offset from an OffsetCommit of version 2 to 4 with `retention_time_ms` was gone after its coordinator was stopped. Release 0.2 does the same.
- **Cause:** Kafka's state machine stores an offset with an expiry time in record version 1, which has no topic id. The next coordinator took the missing id for that of a deleted topic.
- **Fix:** such an offset is stored in version 4, with its expiry time in tagged field 10001. So it is also deleted with its topic, and rewound with its partition. A stored offset without a topic id belongs to the current topic of its name.
- **Cost:** a coordinator of 0.2 ignores the tag, and applies the default retention. An offset that 0.2 stored without a topic id survives if its topic is recreated while the group has no coordinator, as in Kafka.
- **Test:** `CommitRetentionTimeTest`, and the tester's script.
