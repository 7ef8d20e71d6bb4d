# A rejoined KIP-848 member committed stale input in every transaction but its first

**Found by** an independent tester of the fix for [paused members](kip848-paused-member-commits-after-rejoin.md).

**Symptom.** A paused member committed one transaction per partition of a poll, and read `groupMetadata()` late.
Only the first was refused: 11 outputs for 6 orders.

**Cause.** `PartitionOwnership` took any transaction after a refusal as proof that every partition was rewound.

**Fix.** The first transaction of each partition is checked. Leaving the group after a refusal ends the checks,
because resubscribing rewinds every partition. Refusing until a fetch was rejected: it blocks applications that seek.

**Cost.** A fenced member that neither resubscribes nor fetches offsets under its member id has up to one transaction
aborted per partition. The checked partitions and fetched offsets are stored in the assignment record at the next heartbeat,
so that the checks continue at the next coordinator. Above 2,000 of them, that coordinator checks every partition again.

**Not covered.** An application that continues a partition after its abort, without rewinding, is not refused.

**Test.** `PartitionOwnershipTest.refusesOneTransactionOfFencedMemberPerPartition` and `refusesStalePartitionAtNextCoordinator`.
