# A listener without transactions retried forever if its dead-letter topic was missing

- **Found by:** a review of the fix that stops a container at a missing topic.
- **Showed:** a listener that sent a record and then failed was called without a limit, and repeated that send each time.
- **Cause:** Spring's error handlers only log their recoverer's exception. The starter looked at the thread's latest send only after the next failure, when the listener's own send had replaced it. It also kept no cause of a failed send outside a transaction.
- **Fix:** when a handler has not recovered its record, the starter checks the sends of that call at once (`ExternalFailures.checkRecoverySend`).
- **Limit:** the starter sees only the sends of a producer factory with a `transaction-id-prefix`. With another factory, Spring retries as it does on Kafka.
- **Cost:** none.
- **Test:** `ListenerErrorHandlerTest.stopsWithoutTransactionsIfTheDeadLetterTopicIsMissing`, and the script `spring-retries-without-dead-letter-topic`.
