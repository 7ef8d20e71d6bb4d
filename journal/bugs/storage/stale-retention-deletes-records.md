# An isolated broker deleted by a withdrawn retention

- **Found by:** an independent tester.
- **Showed:** the operator raised `retention.ms` while a broker was cut off. When that broker led again, 0 of 100 records remained.
- **Cause:** each replica applied the last settings that it had received, however old. So did a leader's compaction and tombstone expiry, and the expiry of group offsets.
- **Fix:** a replica first computes what is removable, then confirms that its metadata has every change acknowledged until then (`ClusterView.confirmMetadata`), and removes
  that if the settings are unchanged. The proof is the existing poll of the metadata leader, whose quorum must be younger than the request. A compaction pass measures all ages at the time before its confirmation. The scan for expired offsets runs directly after one.
  A peer's deletion counts only under the settings for which it was queried. Rejected: a lease, which still deletes for 2.4 s after an acknowledged change; and replicating retention as entries, which release 0.1 cannot decode and a full follower refuses.
- **Cost:** retention and compaction pause without a controller majority. While a deletion is due, an event loop polls the metadata leader every 200 ms.
- **Test:** `RetentionTest.replicaWithoutCurrentMetadataDeletesNothing`, `CompactionTest.leaderWithoutCurrentMetadataRemovesNothing`, `GroupCoordinatorTest.expiresNoOffsetsByARetentionThatWasWithdrawn`, `ClusterClientTest.confirmsNoMetadataThroughADeposedLeader`.
