# Records that retention deleted return after a leader change

**Open.** No record is lost.

**Found by** an independent tester of the operator's tools. While a follower was down, a topic was purged by setting `retention.ms=1000` and removing it again. When that follower led, the log start offset went from 1,000 back to 0, and a consumer read the purged records.

**Cause.** Each replica of a topic without compaction deletes its own segments, by the settings that it sees. The resulting start offset is not replicated. A follower asks for its leader's only if its disk is full or a segment is overdue under the current settings.

**Attempts.** Neither was kept.

| Attempt | Result |
|---|---|
| A follower asks for its leader's start offset at every retention check | The test still fails: the follower deletes only whole segments, and its segment also has a later record. It would also copy to every replica a deletion that release 0.2 made by a [withdrawn setting](stale-retention-deletes-records.md), which a rebuild can repair today |
| From cluster version 2 on, a leader also logs `DeleteRecords` for each segment that it deletes by confirmed settings | The test passes, as do the broker's other tests. But the entry resets the age of the last segment, so every idle topic with several segments keeps records longer: 366 s instead of 206 s with `retention.ms=200000`. The offset also still goes back if the leader fails before the entry commits |

A complete fix must let a leader report only a committed start offset, although replicas without a quorum or without disk space must still delete. It must also measure a segment's age from its last write.

**Remedy.** DeleteRecords is a log entry, so every later leader has it. With it instead of the setting, the tester's case keeps its start offset.

**Test.** `RetentionTest.keepsTheLogStartOffsetAfterAFailoverToAReplicaThatMissedAShortRetention`, expected to fail.
