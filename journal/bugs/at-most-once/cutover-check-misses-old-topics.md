# The cutover check missed upgraded clusters, and topics that are older than their mirrored records

- **Showed:** a new `AtMostOnceConsumer` group charged mirrored orders again.
- **Cause:** the only evidence was a record older than the cluster or the topic. The check was skipped for a cluster id without a time.
  And once a mirror has run for longer than the retention, no such record is left.
- **Fix:** the mirror's configuration adds the header `verdict.mirrored`, and no group processes such a record without a declared cutover.
  That needs no clock. In an upgraded cluster the topic's time is used alone. A topic without a time precedes the consumer,
  so a group that is new to it must declare its start if it has earlier records. A group with a range in any of its partitions is unchanged.
- **`InsertHeader`** gives a literal a string schema, which MirrorMaker's `ByteArrayConverter` refuses. Only `null` has no schema.
  Another converter would re-encode the records' own headers.
- **Rejected:** requiring a declaration of every new group, which stops every program of release 0.3 on a new topic. Reading MirrorMaker's
  offsets topic, which the consumer's ACLs do not allow. Recognizing its `client.id`, which is a guess about the client.
- **No fix is possible** for a mirror without the header that copies only records newer than the topic. Its requests equal those of an application's
  producer, whose records must be charged.
- **Tests:** `AtMostOnceConsumerTest.stopsANewGroupInAnUpgradedCluster`, `stopsAtAMirroredRecordThatIsNewerThanItsTopic`, and `StatefulFrameworksIT` with MirrorMaker.
