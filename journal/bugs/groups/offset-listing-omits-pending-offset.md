# A listing of a group's offsets omitted a committed first offset

Simulation seed 40092525 committed a transaction with a partition's first offset, and then got no offset from an OffsetFetch for all partitions. That was taken for the workload's
mistake, because Kafka does the same. A review of the [changed tests](../tests/changed-tests.md) found it to be a wrong answer: a request that names the partition is told to retry.

Kafka's state machine lists only the partitions that have a stable offset. The coordinator now adds those with a pending one as `UNSTABLE_OFFSET_COMMIT`, which costs
a scan of the pending offsets per listing.

Test: `TransactionalOffsetTest.listsACommittedFirstOffsetWhoseMarkerLagsAsUnstable`, which failed before the fix.
