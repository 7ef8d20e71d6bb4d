loss

# Beside an OutcomeProducer bean, a listener's offset commits before its send

- **Promise:** I2; docs/integration.md (Listeners): "with an `OutcomeProducer` bean in use", a record listener without transactions processes each record at least once, and "each of its sends outside a transaction waits for its result and throws on failure".
- **Trigger:** an application without a `transaction-id-prefix` injects the `OutcomeProducer`, and its listener also calls `send` on Spring Boot's `KafkaTemplate`. The output partition is offline, and the application is killed.
- **Cause:** `VerdictProducerFactory.createRawProducer` adds the `ListenerSendInterceptor` only if `transactionCapable()`. The fix "unsafe-listener-with-native-producer" extended the checks and the document to the `OutcomeProducer` bean, but not the interceptor.
- **Expected:** receipts for orders 1 to 4.
- **Observed:** `order-1 order-4`.
- **Repeats:** 2 of 2 runs. `CONTROL=1` sets a `transaction-id-prefix`, and passes.
