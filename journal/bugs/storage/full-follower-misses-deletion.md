# A full follower never applied a DeleteRecords or a compacted topic's retention

- **Found by:** an independent tester of the operator's tools.
- **Showed:** after either deletion, two brokers freed 146 MiB. The third, 60 MiB below its reserve, freed nothing.
- **Cause:** both deletions are log entries, and a full follower refuses every entry unless its quorum needs it. It gets a snapshot only once the leader has deleted its whole log.
- **Fix:** at each retention check, a full follower asks its leader for the log start offset, and deletes the segments that serve no offset from there on. It logs nothing, and catches up as usual.
- **Rejected:** the leader's base index, which [lost records](full-follower-deletes-live-compacted-records.md). Applying the deletion to the follower's state: after a recovery, its chunks would not continue its own log.
- **Cost:** two messages of wire version 3. A follower of a 0.2 leader frees nothing.
- **Result:** in the tester's compacted case, the follower freed 111 MiB and `health` passed. The others freed 140 MiB, because its segments end at other indexes, and one still held two live batches.
- **Limit:** below cluster version 3, the answer is only in memory. If that follower restarts and the majority is lost before it catches up, `recover` takes it for [incomplete](restarted-full-follower-counts-as-incomplete.md).
- **Tests:** in `CompactionTest`, `fullFollowerDeletesWhatItsLeaderHasDeleted`, `fullFollowerDeletesWhatItsLeaderHasDeletedFromACompactedTopic` and `fullFollowerDeletesOnlyTheChunksBelowItsLeadersStartOffset`.
