# A new group charged mirrored orders if the check had no evidence (partly open)

- **Found by:** a reviewer of [release 0.4.0's journal](cutover-check-misses-old-topics.md).
- **Showed:** without the header `verdict.mirrored`, a new group processed a mirrored topic in an upgraded cluster, or after the retention had deleted the oldest records.
- **Cause:** the check accepted a topic whenever it could not compare its first record with its creation time.
- **Fix:** it compares them in upgraded clusters too. If the topic has no creation time, or has lost its first records, a group without progress in it needs a declaration.
- **Cost:** a new group on such a topic needs `verdict cutover --none` once, even if the topic was never mirrored.
- **Open:** a mirror without the header that copies only records newer than the topic. Its records equal those of an application's producer.
  Requiring a declaration on every non-empty topic was rejected, and not built. It stops each documented program whose first order precedes its consumer, and misses a mirror that starts after the group.
- **Test:** `AtMostOnceConsumerTest.comparesTimestampsInAnUpgradedCluster`, `stopsANewGroupIfTheTopicsOriginIsUnknown`. The open case is a limit, since [an independent review](../../experiments/review-of-unfixable-issues.md) found no fix either.
