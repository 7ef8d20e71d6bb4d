# A new `AtMostOnceConsumer` group charged mirrored orders again

- **Showed:** it charged 4,510 orders that a group on Kafka had processed.
- **Cause:** the cluster has no claims for them, and nothing told them from new orders.
- **Fix:** a group without a completed range stops if a partition's first record is older than the cluster or the topic, until `verdict cutover` stores one.
  The range keeps the cutover offset, so a replay passes those records too.
- **The creation times** are in the cluster's and the topic's ids (`TimestampedIds`). A metadata field would have to pass every message, snapshot and
  restore that already carries the id. An upgraded cluster has a random id, so it is not checked.
- **Rejected:** only the cluster's age, which misses a topic that is migrated after a pilot longer than Kafka's retention. Only the polled
  record, which misses what is mirrored while Kafka still runs. A translated offset as the declaration, because MirrorMaker rounds it down.
- **Limit:** the check needs a record that is older than the topic. It only refuses, and the migration guide always declares the cutover.
- **Test:** `AtMostOnceConsumerTest.stopsANewGroupIfAnyPartitionIsOlderThanItsTopic`, `replaysNoRecordBeforeTheCutoverEvenAfterASkip`, and `StatefulFrameworksIT` with Kafka and MirrorMaker.
