# A KIP-848 member committed the input of another member's partitions

**Found by** an independent tester, from duplicate outputs in a recorded history.

**Symptom.** A `group.protocol=consumer` member was assigned a partition between two polls and exceeded
`max.poll.interval.ms`. It and the new owner then both committed the same input: 30 outputs for 16 orders.

**Cause.** kafka-clients 4.4.0 applies the queued assignment in its next poll, although the member has left
and rejoined. Kafka's state machine accepts the current member epoch for any partition.

**Fix.** `PartitionOwnership` refuses a transactional offset unless the partition is assigned to the member or
pending revocation. If the member fetched the offset before it became the owner, the rule for
[fenced members](kip848-paused-member-commits-after-rejoin.md) applies. An unchanged offset is not exempt,
because the duplicate commit has exactly the owner's offset.

**Cost.** A second copy of each assignment on the coordinator's heap. Commits without a member id, and
commits outside transactions, are unchanged.

**Test.** `PartitionOwnershipTest.refusesOffsetOfUnownedPartition` and
`refusesDepartedMemberWithoutAFetchAsTheOwner`.
