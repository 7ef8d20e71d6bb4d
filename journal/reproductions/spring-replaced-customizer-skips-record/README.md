loss

# A transactional Spring listener still skips a failing record if a bean sets the factory's customizer

- **Promise:** docs/integration.md (Listeners): without an error handler or rollback processor, the starter "stops the container after a record's tenth attempt". The only listed exception is a container without a factory.
- **Trigger:** a bean injects Spring Boot's `ConcurrentKafkaListenerContainerFactory` and calls `setContainerCustomizer`, here only for a poll timeout. The listener throws for one order. No fault.
- **Expected:** the container stops at `order-2`.
- **Observed:** the container continues. `order-2` has no output, and the group's offset passes it.
- **Cause:** `ListenerConfigurer.configureFactory` installs the stopping processor only inside its own container customizer, which the application's call replaces. `start()`, which "also covers containers and factories that another bean has reconfigured", then wraps Spring's default processor, whose recoverer only logs.
- **Fix hint:** set the default on the factory itself (`setAfterRollbackProcessor`, with a processor that stops the container that it is given), which an application's own processor still replaces. Or wrap the customizer again before the endpoints are registered.
- **Repeats:** 2 of 2 runs with Spring Boot 4.0.0. `CONTROL=1` stops at `order-2`. Release 0.4.0 skipped by design, so this is an incomplete fix.
