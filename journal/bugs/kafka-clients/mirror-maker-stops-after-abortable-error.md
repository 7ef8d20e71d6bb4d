# MirrorMaker stopped after an idle hour or a short outage

An independent tester of the clients and connectors paused the controller for 8 s, or copied nothing for an hour. The next write got
`TRANSACTION_ABORTABLE`, after which an exactly-once source task of Kafka Connect stays failed.

A broker recognizes such a producer by its default `client.id`. Without a quorum, its writes get a retriable error. When it opens an epoch, the broker
registers a transaction that is never used, with a timeout of 7 days, which extends the idle timeout to about Kafka's. That costs one state-log record.
Keeping all stock epochs for 7 days was rejected, because Flink's single-use ids would fill the producer table.

Tests: `RegisteredTransactionTest.connectSourceKeepsItsIdleEpoch` and `connectSourceRetriesWithoutAQuorum`.
