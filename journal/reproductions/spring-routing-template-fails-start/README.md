crash

# An application with a RoutingKafkaTemplate cannot create the starter's OutcomeProducer

- **Promise:** docs/integration.md ("keep your configuration", "You can inject the native clients"). New in 72cf09e6.
- **Trigger:** a `RoutingKafkaTemplate` bean, and any use of the `OutcomeProducer` bean.
- **Cause:** `ListenerConfigurer.findVerdictFactory` calls `getProducerFactory()` on every `KafkaTemplate` bean, and `RoutingKafkaTemplate` throws `UnsupportedOperationException` there in Spring Kafka 3.3 to 4.2. By reading, `hasVerdictProducer` fails in the same way without any native producer, if the application has a listener with a manual `AckMode`.
- **Expected:** the application works.
- **Observed:** `BeanCreationException: Error creating bean with name 'verdictProducer' ... This method is not supported`.
- **Repeats:** 2 of 2 runs. `CONTROL=1` does not use the `OutcomeProducer`, and passes.
