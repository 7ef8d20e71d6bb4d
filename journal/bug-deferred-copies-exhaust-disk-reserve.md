# Copies of deferred transactions used up the disk reserve

An independent tester committed two deferred transactions of 224 MiB each on a broker with 401 MiB free. The disk fell to 0, and deleting a topic
freed nothing, because that needs a checkpoint. `BatchMover` appended its copies without any admission check.

Copies, also those of revoked deferrals, now wait when the leader's free space does not admit them. A fixed allowance of 32 MiB was tried first, and
[could deadlock](bug-deferred-commit-deadlocks-full-disk.md). Counting deferred bytes as used space does not help when the disk shrinks after the deferral.

Open: committed records that do not fit, and their partitions' end offset queries, wait for space without a time limit.
`DeferralTest.committedRecordsAreDeliveredWithoutSpaceForTheirCopies` is expected to fail.

The tester's script still fails, because it deletes too little: with all copies stored, 253 MiB are free, and it expects a commit below the reserve of
371 MiB. With a deleted topic of 600 MiB instead of 300 MiB, it fails before the fix and passes after it.

Test: `DeferralTest.copiesTakeABoundedPartOfTheDiskReserveAndResumeWhenSpaceReturns`.
