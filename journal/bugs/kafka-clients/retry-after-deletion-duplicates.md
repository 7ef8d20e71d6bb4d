# A retry was written again after its original was deleted

An independent tester of the clients withheld a Produce response until retention had deleted the batch. The leader could not compare the
contents, and refused the retry. The Java client then wrote it under a new epoch.

The sequence state proves that those sequences were stored. The Java client and librdkafka never reuse them for other records, so their retry
now succeeds, on a compacted topic too: with its offset if it is the latest batch, and otherwise as `DUPLICATE_SEQUENCE_NUMBER`. Other clients
may reuse sequences, and would lose records, so they are still refused. Digests in the sequence state were rejected: they change the partition
snapshot, and must be computed for every batch.

A first version also accepted a batch that a compacted log's digest proved to differ from the producer's last one. A simulator seed found that.

A retry was also refused after `max.message.bytes` was lowered, or compaction required keys. A batch with used sequences is now exempt from both.

Tests: `IdempotentSequenceTest.retryOfADeletedBatchSucceeds` and `retryIsExemptFromAChangedSetting`.

Still open: the retry of an older deleted batch reports no offsets (`retryOfAnOlderDeletedBatchReportsItsOffset`, expected to fail).

Keeping the offsets of each producer's last five batches was implemented, worked, and was reverted. An independent reviewer showed that it exhausted
a 384 MiB heap with 1.4 million pairs of producer and partition, which fit before. A budget per broker would bound that, but again lose some offsets.

The offsets cannot be derived either: two logs that interleave another producer's batch differently leave the same state after the deletion. Keeping them on disk would make
retention read each segment and append an entry before it frees space, which a full follower refuses. Postponing deletions until no retry can arrive has no bound, since
`delivery.timeout.ms` has none. The answer itself is true: the batch was written once, and the client reports that it has no offset.

The open case is now a [documented limit](../../decisions/stock-client-limits.md), which names the test that replaced the expected failure.
