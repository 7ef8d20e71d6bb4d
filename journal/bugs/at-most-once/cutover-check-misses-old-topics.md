# The cutover check missed upgraded clusters, and topics that are older than their mirrored records

- **Showed:** a new `AtMostOnceConsumer` group charged mirrored orders again.
- **Cause:** the only evidence was a record older than the cluster or the topic. The check was skipped for a cluster id without a time.
  And once a mirror has run for longer than the retention, no such record is left.
- **Fix:** the mirror's configuration adds the header `verdict.mirrored`, and no group processes such a record without a declared cutover.
  That needs no clock, and works in every cluster.
- **`InsertHeader`** gives a literal a string schema, which MirrorMaker's `ByteArrayConverter` refuses. Only `null` has no schema.
  Another converter would re-encode the records' own headers.
- **Rejected:** requiring a declaration of every new group, which stops every program of release 0.3 on a new topic. Comparing timestamps in upgraded
  clusters too, which was built and reverted: it stopped a program of release 0.3 that starts a new group on an existing topic. Reading MirrorMaker's
  offsets topic, which the consumer's ACLs do not allow. Recognizing its `client.id`, which is a guess about the client.
- **No fix is possible** for a mirror without the header in an upgraded cluster, or that copies only records newer than the topic. Its requests equal those of an application's
  producer, whose records must be charged.
- **Tests:** `AtMostOnceConsumerTest.stopsAtAMirroredRecordInAnUpgradedCluster`, `stopsAtAMirroredRecordThatIsNewerThanItsTopic`, and `StatefulFrameworksIT` with MirrorMaker.
