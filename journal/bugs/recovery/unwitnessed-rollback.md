# A snapshot from the last second before a crash loses a commit (open)

- **Found by:** a review of 0.2.0's manual. It was shown only in the simulator.
- **Shows:** controllers A and B store a commit while C is down, and all nodes and the producer crash at once. A returns to a snapshot from just before the commit.
  If A and C elect a leader, the handle resolves as `ABORTED`. With a crash 1 s later, the commit survives.
- **Cause:** B stores A's reported position up to 1 s later. Until then, the disks equal those of a crash before A's fsync, after which the abort is correct. So no check at startup can decide it.
- **No fix was built.** A leader would have to store each follower's position before it counts the acknowledgement, and a follower the leader's. That adds a sequential fsync to every commit of every group.
- **Test:** `RecentRollbackTest.keepsACommitFromDirectlyBeforeTheCrash`, expected to fail.

## A failed attempt without the extra fsync

B still has the entry, so a prototype changed the first election after a start: a candidate asks for votes only once every responsive voter has announced a log that is not ahead of its own.

| Case in the simulator | Without it | With it |
|---|---|---|
| B answers probes, but its Raft messages are lost for 5 s (the test above) | lost | kept |
| B works | lost | kept |
| B starts 5 s after the others | lost | lost |
| `NodeIdentityTest.raceControllerWithoutItsDataFormsNoMajorityWithALaggingOne`, both cases | passes | no commit within 15 s |

It was dropped. It depends on the failure detector, so it only narrows the case, and a voter that answers probes without campaigning blocks the other two. Waiting for B regardless would
stop a majority after an ordinary power failure in which B is destroyed, because the disks of A and C are the same in both executions. The sequential fsync has still not been built or measured.
