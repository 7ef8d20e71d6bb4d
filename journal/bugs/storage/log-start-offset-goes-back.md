# Records that retention deleted return after a leader change

**Found by** an independent tester of the operator's tools. While a follower was down, a topic was purged by setting `retention.ms=1000` and removing it again. When that follower led, the log start offset went from 1,000 back to 0, and a consumer read the purged records.

**Cause.** Each replica of a topic without compaction deletes its own segments, by the settings that it sees. The resulting start offset is not replicated. A follower asks for its leader's only if its disk is full or a segment is overdue under the current settings.

**First attempts.**

| Attempt | Result |
|---|---|
| A follower asks for its leader's start offset at every retention check | The test still fails: the follower deletes only whole segments, and its segment also has a later record. It would also copy to every replica a deletion that release 0.2 made by a [withdrawn setting](stale-retention-deletes-records.md), which a rebuild can repair today |
| From cluster version 2 on, a leader also logs `DeleteRecords` for each segment that it deletes by confirmed settings | The test passes, as do the broker's other tests. But the entry resets the age of the last segment, so every idle topic with several segments keeps records longer: 366 s instead of 206 s with `retention.ms=200000`. The offset also still goes back if the leader fails before the entry commits |

**Fix.** The second attempt, with its failover window closed. Each replica still deletes by itself, so a full disk or a lost quorum frees space as before.

- A leader whose first stored offset exceeds the committed start appends `DeleteRecords` for it, after each deletion and when it takes over.
- Clients get only the committed start, so every later leader has it.
- A fetch between the two offsets waits for that entry. A full majority commits it once retention has freed space.

**Costs.**

- The longer retention of idle topics remains. Rolling the last segment before the entry was rejected, because each deletion would then create a segment.
- A leader cannot tell why it lacks an old segment. If release 0.2 deleted one by a withdrawn setting, and that replica leads, the others now delete it too.
  Logging only this release's deletions was rejected: it needs a stored marker, and the start offset of every upgraded partition could still go back until its next deletion.

**Tests.** In `RetentionTest`: `keepsTheLogStartOffsetAfterAFailoverToAReplicaThatMissedAShortRetention`, `reportsNoDeletionThatOnlyTheLeaderHasStored`,
`advancesTheLogStartOffsetWithAFullMajority` and `commitsTheDeletionsOfANewLeaderThatHasDeletedMoreThanItsPredecessor`.
