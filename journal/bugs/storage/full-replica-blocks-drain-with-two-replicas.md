# With two replicas, a full broker delays another broker's drain (open)

- **Found by:** an independent reviewer of [moves beside full brokers](full-replica-blocks-reassignment.md).
- **Showed:** four partitions kept three replicas, and all reassignment slots, until the full broker had space.
- **Cause:** the three voters accept writes, and the two targets would not. So `MembershipPlanner` keeps the drained broker's replica.
- **Promises:** no record or answer is affected, and a drain has no time limit. But release 0.2's manual promises drains and names only the wait for a failed broker, so this is a gap in that promise.
- **No fix was built.** Completing the move would stop the partition's writes. Releasing its slot would exceed the limit of four moves once space returns, and would not end the drain.
  Replacing the full replica too would move data that the operator did not ask to move, also after a short disk stall, which heartbeats do not tell from a full disk. Draining the full broker does that on request.
- **Tests:** in `FullDiskTest`, `drainWithTwoReplicasEndsWhileTheOtherReplicasDiskIsFull`, expected to fail, and `drainWithTwoReplicasAcceptsWritesAndEndsOnceTheFullBrokerHasSpaceOrIsDrained`.
