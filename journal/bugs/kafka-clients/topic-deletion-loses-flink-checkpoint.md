# Deleting one topic lost a Flink checkpoint in another

An independent tester of the clients and connectors deleted a topic between a checkpoint's flush and its commit. The deletion aborted the
transaction, which Flink cannot write again.

The shard now logs `MarkIncomplete` instead of an abort. From then on the producer's own commit is refused as abortable by every leader, and
librdkafka's is aborted. Only EndTxn version 4, with which Flink resumes a transaction at recovery, commits the remaining partitions. So the job
fails once, and loses only the deleted topic's records. Native transactions still abort.

Refusing the deletion was rejected: a topic with a running producer could not be deleted, even to free a full disk. The cost is a state record and
a message, and readers of the other partitions now wait until the producer ends the transaction or it times out.

Tests: `KafkaProtocolIT.commitsAResumedTransactionWithoutItsDeletedTopic`; `TransactionV1Test.commitIsAbortedAfterATopicDeletion` guards the abort.
