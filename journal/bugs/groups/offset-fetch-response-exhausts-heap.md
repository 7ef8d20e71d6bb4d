# A repeated partition in OffsetFetch built a 603 MB response

An independent tester asked 49,000 times for one offset with 12 KB of metadata. The response was allocated before any budget saw it.

OffsetFetch, DescribeProducers and DescribeConfigs now answer a repeated element once. `KafkaRequest` computes every response's size first, and closes
the connection if a large one exceeds the response budget, or would double it together with those already buffered. The plain budget was rejected as
the threshold, because fetches may keep it full.

Tests: `GroupLimitsTest.answersRepeatedElementsOnce` and `closesConnectionInsteadOfEncodingLargeResponseBeyondBudget`.
