# With many users, each metadata change stalled a broker

- **Found by:** an independent tester of the documented limits.
- **Showed:** with 9,000 topics and 300 native producers of different users, ten topic creations took 108 s on three cores, and 2,039 checkouts ended as `UNKNOWN`.
- **Cause:** after any change of a topic, ACL, password or quota, `MetadataFeed` decoded, filtered and encoded the whole snapshot once per principal, without yielding. It filtered deltas by the current metadata, which no longer names a deleted topic.
- **Fix:** the feed keeps the topics that each retained delta removes, so changes of topics travel as filtered deltas. Only a principal whose own ACLs on topics changed gets a snapshot, or every principal if the ACL is for `User:*`.
  Principals take turns for snapshots and large deltas, and the loop pauses them after each 128 KiB. That also covers many clients that connect at once. The ten creations now take 1.6 s, and no checkout fails.
- **The same cost elsewhere:** after each change of the ACLs, passwords or quotas, `Authorizer` scanned all ACLs once per principal and operation. It now groups them by principal once.
- **Cost:** while a client waits for its turn, it learns of no new leader either. The feed keeps its latest snapshot in decoded form too.
- **Test:** `MetadataFeedTest`.
