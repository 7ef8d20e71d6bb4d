# `recover` kept an incomplete learner, which later deleted the survivor's keys

- **Found by:** an independent tester of the operator's tools. [A fix](repeated-recover-restarts-compacted-copy.md) had caused it, and no release had this bug.
- **Showed:** a compacted partition lost two of three disks during a move. It continued from a complete survivor. The move's destination then became the leader, and 0 of 1,000 keys remained.
- **Cause:** `recover` assumed that a lagging learner copies the best survivor. This one had the lost leader's snapshot, whose chunks followed the end of the survivor's log. Its log matched the survivor's, so it got neither those chunks nor another snapshot.
- **Fix:** the earlier fix is undone: such a learner is archived, like any superseded replica.
- **Rejected:** keeping only a learner whose chunks the survivor's log has. A replica list does not show that, and the learner's node id does not prove its source: a replaced disk may also have copied the lost leader.
- **Cost:** the earlier bug, a repeated copy, is open again.
- **Tests:** `LearnerRecoveryTest.archivesALearnerThatLacksTheChunksOfALostLeader` and `ReplicaInventoryTest.supersedesAnIncompleteReplica`.
