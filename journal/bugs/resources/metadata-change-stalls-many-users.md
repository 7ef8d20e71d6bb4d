# With many users, each metadata change stalled a broker

- **Found by:** an independent tester of the documented limits.
- **Showed:** with 9,000 topics and 300 native producers of different users, ten topic creations took 108 s on three cores, and 2,039 checkouts ended as `UNKNOWN`.
- **Cause:** after any change of a topic, ACL, password or quota, `MetadataFeed` decoded, filtered and encoded the whole snapshot once per principal, without yielding. It filtered deltas by the current metadata, which no longer names a deleted topic.
- **Fix:** the feed keeps the topics that each retained delta removes, so changes of topics travel as filtered deltas. Only a principal whose own ACLs on topics changed gets a snapshot, or every principal if the ACL is for `User:*`.
  Principals take turns for snapshots and large deltas, and the loop pauses them after each 128 KiB. That also covers many clients that connect at once. The ten creations now take 1.6 s, and no checkout fails.
- **The same cost elsewhere:** after each change of the ACLs, passwords or quotas, `Authorizer` scanned all ACLs once per principal and operation. It now groups them by principal once.
- **Cost:** while a client waits for its turn, it learns of no new leader either. The feed keeps its latest snapshot in decoded form too.
- **Test:** `MetadataFeedTest`.

## The remaining snapshots

The script still failed once on busy cores, with 48 `OVERLOADED` checkouts directly after the creations. A profile showed 87% of the broker's samples in filtered snapshots, for about 2 s.

- **Cause:** a producer that attaches with current metadata, as to its second gateway, got a snapshot at the next change, in case another node had other super users. So the first creation cost 300 snapshots.
- **Fix:** a restricted producer gets deltas from its version on. Two nodes filter equally for a principal that both restrict. Super users and administrative clients still get the snapshot.
  In one profile each, the broker's samples around the creations fell from 1,153 to 155 (about 80 when idle), and the creations took 1.0 s instead of 1.6 s.
- **Cost:** a running producer whose principal leaves `super.users` keeps outdated entries for the topics that it may no longer see. The nodes still check the ACLs of each write.
- **Left:** an ACL for `User:*` still costs one filtered snapshot per principal.
