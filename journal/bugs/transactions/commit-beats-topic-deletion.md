# A stock commit succeeded after one of its topics was deleted

Found by reading. A new shard leader knew a stock transaction's partitions only from inquiries, and a deleted partition sends none, so
the commit could win against that partition's abort request.

The shard now checks the logged [registrations](../kafka-clients/held-commit-loses-flink-checkpoint.md) against the partitions that its own log marks as deleted.

A first version marked the transactions instead, between the deletion and its response. It missed a first write that followed, if neither the partition's replicas
nor the shard's leader had learned of the deletion. It also missed [a commit before the response](commit-after-listed-deletion.md), where the present design and its cost are described.

Confirming the metadata before each commit was rejected: it slows every commit, and would time out Flink's checkpoints while only the metadata log is down.

Tests: in `RegisteredTransactionTest`, `abortsAfterATopicDeletionThatNoPartitionReports`, `abortsAfterATopicDeletionThatItsShardHasNotApplied`,
`abortsAfterAWriteToATopicWhoseDeletionNoNodeHasApplied` and `acknowledgesATopicDeletionAfterItsShardElectsAnotherLeader`.
