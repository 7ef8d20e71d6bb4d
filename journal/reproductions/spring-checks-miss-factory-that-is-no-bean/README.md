loss

# With a producer factory that is no bean, a Spring listener is neither refused nor guarded, and skips records

- **Promise:** I3 and I4; docs/integration.md (Listeners); the fix 48599ef4, "Guard the rollbacks of every Verdict producer factory".
- **Trigger:** the application constructs its only transactional `VerdictProducerFactory` inside the bean method of its `KafkaTemplate`. The controller is paused for 30 s. `TRIGGER=manual` has a `@KafkaListener` with manual acknowledgements. `TRIGGER=constructed` has a constructed container with an `ApplicationEventPublisher`.
- **Cause:** `ListenerConfigurer.onApplicationEvent` always calls `RollbackGuard.exemptThread()`, but `stopIfUnsafe` and `configureContainer` act only if `hasVerdictProducer()`, which sees only beans. The container is therefore exempt from the guard, and keeps Spring's default processor.
- **Expected:** a refusal of the listener, the guard's `Error`, or all four charges.
- **Observed:** `order-1 order-4`. The offset has passed two orders.
- **Repeats:** 2 of 2 runs with `manual`, and 1 of 1 with `constructed`. With `CONTROL=1`, the same factory is also a bean, and both listeners are refused.
