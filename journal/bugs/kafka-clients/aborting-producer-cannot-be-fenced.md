# A producer that aborted often could not be fenced

An independent tester of the clients started a replacement for a librdkafka producer that aborted several times a second. Its initialization
timed out. A new instance may replace only the epoch that its first attempt observed, and each abort had opened another by the second attempt.

The shard now also accepts an earlier epoch of the same instance (`EpochSuccessors`). An instance opens its successor with its own Kafka producer id as
the request id, so the stored requests already form that chain. Each step costs a store scan, and no format changed. Repeating the
compare-and-set in the broker was rejected, because a delayed request would fence a later instance.

Test: `TransactionV1Test.newInstanceFencesOneThatAbortsBetweenItsAttempts`.
