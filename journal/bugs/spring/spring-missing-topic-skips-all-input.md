# The starter skipped every record whose output topic was missing or forbidden

- **Found by:** reading.
- **Cause:** the abort's cause was `InvalidRecordException`, as for an oversized record, so it counted towards Spring's ten attempts.
- **Fix:** the cause is `UnknownTopicOrPartitionException` or `TopicAuthorizationException`, and the starter stops the container.
  A send that times out while its topic is missing has no cause, so the thread's latest send supplies it.
- **Test:** `ListenerErrorHandlerTest.stopsAtAMissingOrForbiddenTopic`, `VerdictKafkaProducerIT.namesAMissingTopicAsTheCauseOfAnAbort`.
