# Partly open: a full follower never applied a DeleteRecords or a compacted topic's retention

- **Found by:** an independent tester of the operator's tools.
- **Showed:** after either deletion, two brokers freed 146 MiB. The third, 60 MiB below its reserve, freed nothing.
- **Cause:** both deletions are log entries, and a full follower refuses every entry unless its quorum needs it. It gets a snapshot only once the leader has deleted its whole log.
- **Fix:** a full follower asks its leader every 30 s for its base index, and deletes its own segments up to it. It is then in the state of a replica that has started from the leader's snapshot.
- **Cost:** each query postpones the leader's deletions for 5 s.
- **Still open:** compacted partitions, where this fix [lost records](bug-full-follower-deletes-live-compacted-records.md) and was undone. Their followers need the leader's log start offset, which takes a new message.
- **Tests:** `CompactionTest.fullFollowerDeletesWhatItsLeaderHasDeleted`, and `fullFollowerDeletesWhatItsLeaderHasDeletedFromACompactedTopic`, expected to fail.
