# A snapshot from the last second before a crash lost a commit

- **Found by:** a review of 0.2.0's manual. It was shown only in the simulator.
- **Shows:** controllers A and B store a commit while C is down, and all nodes and the producer crash at once. A returns to a snapshot from just before the commit.
  If A and C elect a leader, the handle resolves as `ABORTED`. With a crash 1 s later, the commit survives.
- **Cause:** B stores A's reported position up to 1 s later. Until then, the disks equal those of a crash before A's fsync, after which the abort is correct. So no check at startup can decide it.
- **Fix:** B still has the entry, so the election must not happen without B. A replica is unverified from its node's start until it has caught up with a leader, and says so in its votes and fence responses.
  A majority that needs an unverified replica also waits for each other voter (`RollbackGuard`). An appointee then adopts B's log. A candidate gets no vote from B, so B is elected.
  A voter counts as failed if it is unconnected, has another directory, has a stalled disk, or is silent for 1 s. One that has taken part in a startup check is awaited until it serves, as it would have been a witness.
- **Cost:** nothing for a commit, and one tagged field in two responses. An election that needs an unverified replica takes up to 1 s longer beside a silent voter, and up to 6 s longer beside one that starts slowly or does not answer.
  The limit of 6 s keeps a resolution within its 10 s, and exceeds the test's outage of 5 s.
- **Limit:** the commit is lost if B is down, or counts as failed. For a B that is down no fix exists: the disks and messages of A and C equal those after a power failure that destroys B before A's fsync, and that majority must continue.
- **Test:** `RecentRollbackTest`, for shards and partitions, and [a script](../../reproductions/recent-rollback-loses-commit/README.md).
  `keepsACommitWhoseWitnessNeedsTenSecondsToStart` and `keepsACommitWhoseWitnessPausesForTwoSeconds` are expected to fail.

## Why no write can carry the position

A and B sync the entry in parallel, so no write of B's that precedes A's fsync can prove it. A proof needs a second write that follows A's fsync and precedes the answer, in the shard and in each partition. That doubles the commit's two rounds of fsyncs.
It would also be stored only on B, and so has the same limit. It was therefore not built.

## A failed attempt without the extra fsync

B still has the entry, so a prototype changed the first election after a start: a candidate asks for votes only once every responsive voter has announced a log that is not ahead of its own.

| Case in the simulator | Without it | With it |
|---|---|---|
| B answers probes, but its Raft messages are lost for 5 s (the test above) | lost | kept |
| B works | lost | kept |
| B starts 5 s after the others | lost | lost |
| `NodeIdentityTest.raceControllerWithoutItsDataFormsNoMajorityWithALaggingOne`, both cases | passes | no commit within 15 s |

It was dropped. It depends on the failure detector, so it only narrows the case, and a voter that answers probes without campaigning blocks the other two. Waiting for B regardless would
stop a majority after an ordinary power failure in which B is destroyed, because the disks of A and C are the same in both executions.

The fix differs in three ways: it ignores a voter under another directory id, it limits the wait, and it learns from the startup check who is about to serve.
