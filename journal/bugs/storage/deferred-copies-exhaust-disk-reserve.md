# Copies of deferred transactions used up the disk reserve

An independent tester committed two deferred transactions of 224 MiB each on a broker with 401 MiB free. The disk fell to 0, and deleting a topic
freed nothing, because that needs a checkpoint. `BatchMover` appended its copies without any admission check.

Copies, also those of revoked deferrals, now wait when the leader's free space does not admit them. A fixed allowance of 32 MiB was tried first, and
[could deadlock](deferred-commit-deadlocks-full-disk.md). Counting deferred bytes as used space does not help when the disk shrinks after the deferral.

Open: committed records that do not fit, and their partitions' end offset queries, wait for space without a time limit.
`DeferralTest.committedRecordsAreDeliveredWithoutSpaceForTheirCopies` is expected to fail.

**Attempt: move by reference.** Without space for a copy, the leader appended only the batch header and the original's offset, and `PartitionReader`
read the records from there. That test passed, and all 60 batches were readable. But retention then deleted the originals' segments, and
committed records above the log start offset were lost. To be safe, every replica would have to keep an original as long as its reference, also through
compaction, the deletion of records and a rebuild from a snapshot, and a full disk could not free it. A wait is the smaller harm, so this was dropped.

The tester's script still fails, because it deletes too little: with all copies stored, 253 MiB are free, and it expects a commit below the reserve of
371 MiB. A developer who did not write the fix confirmed that. The script ends with 0 MiB free and every partition offline on 0.2, and with 250 MiB free
and only the commit refused after the fix, as the manual says. A variant checks that all 32 partitions reach their end offsets after the original deletion,
and that a commit succeeds after a second deletion of 300 MiB. It fails both checks on 0.2, and passes both after the fix. It is in `journal/reproductions`, under the same name.

Test: `DeferralTest.copiesTakeHalfOfTheDiskReserveAndResumeWhenSpaceReturns`.
