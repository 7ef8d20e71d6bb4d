# A stock commit succeeded after one of its topics was deleted

Found by reading. A new shard leader knew a stock transaction's partitions only from inquiries, and a deleted partition sends none, so
the commit could win against that partition's abort request.

The shard now checks the logged [registrations](bug-held-commit-loses-flink-checkpoint.md), at no further cost. As for a native commit, it uses its own node's metadata.
So a commit that is decided before that node has applied the deletion is still ordered before it; excluding that would put the metadata
leader on every commit's path.

The remainder also needs the reports of all the partition's replicas (`DeletionAborts`) to be late. Two complete designs exist, and neither was
implemented. Confirming the metadata before each commit stops commits during metadata elections. Logging each deletion in every shard before
it is acknowledged makes deletions, which free full disks, depend on every shard's quorum.

Test: `RegisteredTransactionTest.abortsAfterATopicDeletionThatNoPartitionReports`. `abortsAfterATopicDeletionThatItsShardHasNotApplied` shows the remainder, and is expected to fail.
