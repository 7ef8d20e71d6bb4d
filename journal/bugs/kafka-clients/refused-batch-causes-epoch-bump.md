# A sequence error followed a retriable refusal

An independent tester of the clients cut a leader off in one direction, and idempotent librdkafka stored records twice. Of three pipelined
batches, the first was in doubt, the second was refused retriably, and the third got `OUT_OF_ORDER_SEQUENCE_NUMBER`. librdkafka takes that
as proof that the earlier ones are not stored, and sends them under a new epoch.

`BatchPipelines` now links each batch to its predecessor on the connection. While that is unanswered or must be retried, a gap is neither
accepted nor reported, and gets `NOT_ENOUGH_REPLICAS`. This covers every refusal, and the abortable gap of protocol V1. A sequence that does
not advance starts a new pipeline, so a real gap costs one more retry.

| Rejected | Why |
|---|---|
| Refuse until the refused sequence returns | It may go to another leader, and never return |
| Forget a refusal after five batches | Other clients have more in flight |
| `UNKNOWN_PRODUCER_ID` for an unknown producer's gap | It is fatal for librdkafka once the batch has been retried |

Test: `IdempotentSequenceTest.gapBehindARefusedBatchIsRetriable`.
