# A full follower never applied a DeleteRecords or a compacted topic's retention

- **Found by:** an independent tester of the operator's tools.
- **Showed:** after either deletion, two brokers freed 146 MiB. The third, 60 MiB below its reserve, freed nothing.
- **Cause:** both deletions are log entries, and a full follower refuses every entry unless its quorum needs it. It gets a snapshot only once the leader has deleted its whole log.
- **Fix:** a full follower asks its leader every 30 s for its base index, and deletes its own segments up to it. It is then in the state of a replica that has started from the leader's snapshot.
- **Cost:** each query postpones the leader's deletions for 5 s. Like such a replica, the follower can lack compacted records until it has caught up.
- **On real processes:** the follower freed 142 MiB after DeleteRecords and 115 MiB after the retention, and `health` passed both times. The tester's script demands 121 MiB, so it passed only the first. Replicas roll their segments at different entries.
- **Test:** `CompactionTest.fullFollowerDeletesWhatItsLeaderHasDeleted`.
