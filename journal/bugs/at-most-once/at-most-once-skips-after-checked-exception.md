# A deserializer's checked exception made an `AtMostOnceConsumer` skip orders

- **Found by:** an independent tester of the clients and connectors.
- **Showed:** 6 of 12 orders were neither processed nor reconciled.
- **Cause:** Kafka's `poll` advances its positions first, and restores them only after a `RuntimeException`.
- **Fix:** both deserializers are wrapped. Their errors are retried like network errors. After an error elsewhere in `poll`, the consumer refuses to continue.
- **Test:** `UncheckedDeserializerTest`.
