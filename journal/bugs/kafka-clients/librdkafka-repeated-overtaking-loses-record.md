# librdkafka lost a delivered record if a leader returned within one retry backoff

- **Found by:** an independent reviewer of [the fix for overtaking batches](librdkafka-overtaking-batch-loses-record.md).
- **Showed:** with `retry.backoff.ms=8000` and the leaders A, B, C and B, 4 of 4 rounds lost records in a partition that had expired a producer.
- **Cause:** the same batch overtook its predecessor at B twice, and B took the second arrival for a retry from the client's oldest batch.
- **Fix:** a batch counts as such a retry only in the leader epoch of its refusal.
- **Test:** `IdempotentSequenceTest.unknownProducerDoesNotOvertakeAgainAfterTheLeaderReturns`. The reviewer's case was not rerun on real processes.
