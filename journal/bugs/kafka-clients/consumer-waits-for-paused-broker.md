# A consumer waits for its only, paused broker (open)

Fault tests showed [consumers that stalled for a whole pause](../../decisions/kafka-protocol.md). The simulation hid that with request timeouts of at most 4 s.

If all of a consumer's partitions are on the paused broker, its only outstanding fetch is there. The partitions have new leaders within a second, but
Kafka's protocol lets no broker speak first, so the consumer learns of them after `request.timeout.ms`, 30 s by default. No change to the server can
shorten that; [the client's settings](consumers-stall-in-silent-zone.md) do.

Another broker could only close an idle bootstrap or coordinator connection, after which the Java client requests metadata. By its code
(`NetworkClient.leastLoadedNode`), it sends that request to a listed broker with an established connection, even a busy one, before it
opens another. Those two connections have other node ids, so the only candidate is the paused broker.

Tests, in `KafkaRedirectionTest`: `consumerWithTheDefaultRequestTimeoutLeavesItsOnlyPausedBroker` is expected to fail, and the same case passes with 4 s.
