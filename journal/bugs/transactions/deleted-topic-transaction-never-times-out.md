# A stock transaction whose only topic was deleted did not time out

An independent tester who reviewed [an earlier fix](../kafka-clients/topic-deletion-loses-flink-checkpoint.md) saw `txn latest` report `OPEN` 35 s after the timeout. Since that
fix a deletion leaves the transaction undecided, and only partitions enforced timeouts.

A shard's leader now aborts a registered transaction as `TIMED_OUT` if all its partitions are deleted (`OrphanedTransactions`).
The cost is a scan of the registrations each second. Aborting at the deletion was rejected, because the transaction can still
write to another topic.

Tests: `RegisteredTransactionTest.timesOutAfterItsOnlyTopicIsDeleted`; `staysOpenUntilItsTimeoutAfterItsOnlyTopicIsDeleted` guards against an early abort.
