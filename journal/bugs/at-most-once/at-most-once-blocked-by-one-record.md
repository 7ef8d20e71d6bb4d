# One record blocked an `AtMostOnceConsumer`

- **Found by:** an independent tester of the clients and connectors.
- **Showed:** every call threw after a deserializer's failure or a checked exception of `getIdempotencyKey`. After `shutdownNow()` on the executor, a call never returned.
- **Cause:** the application cannot seek past a record, and the consumer waited uninterruptibly for discarded tasks.
- **Fix:** such a record is reconciled as `INVALID_KEY`. An interrupt withdraws the tasks that have not started.
- **Test:** `AtMostOnceConsumerTest.reconcilesARecordThatCannotBeDeserialized` and `withdrawsTheCallsThatHaveNotStartedAtAnInterrupt`.
