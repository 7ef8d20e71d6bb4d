# A listener's offset committed although its send outside a transaction had failed

- **Showed:** in a container without transactions, a listener ignored the future of `KafkaTemplate.send`, and the send failed later.
- **Whose bug:** Spring Kafka 4.2 on Apache Kafka 4.4 does the same. With a record above the topic's `max.message.bytes`, it called the listener once and
  committed the offset. That is its contract: the future is the caller's. But the starter accepts this container as one whose offset commits after its output.
- **Fix:** on a container's thread, a transactional `VerdictProducerFactory` waits for each send outside a transaction. `KafkaTemplate` throws the failure
  of a completed send, so the error handling sees it. A retriable failure counts as an outage, not as an attempt. The same program then reached its recoverer.
- **Cost:** such a send takes a round trip and `linger.ms`.
- **Rejected:** waiting only before the offset commit, where Spring has no hook that can fail one record. Refusing the send, which would break the listeners that do wait.
- **Limit:** the starter cannot attribute a send from another thread, and does not change other factories, which may connect to Kafka.
- **Test:** `ListenerSendInterceptorTest`.
