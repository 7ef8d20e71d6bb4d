# A late manual acknowledgment committed an aborted record's offset

- **Found by:** an independent reviewer of [the fix for late acknowledgments](spring-stale-acknowledgment-commits-aborted-offset.md).
- **Showed:** a listener acknowledged 1.5 s after its transaction aborted. A restart during the outage lost the order, in 4 of 4 runs of each configuration.
- **Cause:** a handler with `seekAfterError=false` retained the record without superseding its call. A listener with a manual `AckMode` and no `asyncAcks` was not wrapped.
- **Fix:** `handleOne` discards the record's pending state after a cluster failure, and both manual modes get the wrapper.
- **Cost:** `getMessageListener` returns the wrapper for those listeners too.
- **Rerun:** the reviewer's case passed once each on Spring Kafka 3.3.16, 4.0.0 and 4.2.0.
- **Test:** `ListenerErrorHandlerTest.ignoresALateAcknowledgment*`.
