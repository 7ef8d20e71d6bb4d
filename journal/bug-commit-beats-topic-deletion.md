# A stock commit succeeded after one of its topics was deleted

Found by reading. A new shard leader knew a stock transaction's partitions only from inquiries, and a deleted partition sends none, so
the commit could win against that partition's abort request.

The shard now checks the logged [registrations](bug-held-commit-loses-flink-checkpoint.md) against its own node's metadata. That metadata may lag, so
the metadata leader also withholds a deletion's response until every shard has logged which transactions wrote to the topic (`DeletionBarrier`).

Confirming the metadata before each commit was rejected: it slows every commit, and would time out Flink's checkpoints while only the metadata log is down.

**Cost:** the response waits for one round to every shard, and two messages of cluster version 3. While a shard has no quorum the request times out,
although the topic is deleted and its space is freed.

**Limit:** the round covers the writes that were registered before it. A later write needs a majority of the partition's replicas that have not
learned of the deletion, and its commit is checked only against the shard's metadata, as a native commit is
(`abortsAfterAWriteToATopicWhoseDeletionNoNodeHasApplied`, expected to fail).

Tests: in `RegisteredTransactionTest`, `abortsAfterATopicDeletionThatNoPartitionReports`, `abortsAfterATopicDeletionThatItsShardHasNotApplied` and
`acknowledgesATopicDeletionAfterItsShardElectsAnotherLeader`.
