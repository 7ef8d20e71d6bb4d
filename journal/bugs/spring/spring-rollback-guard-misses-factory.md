# A constructed container still skipped records if its producer factory was no bean

- **Found by:** an independent tester of [the previous fix](constructed-container-skips-record.md).
- **Showed:** during 30 s without a quorum, such a container skipped two orders. Its producer factory was constructed, or copied by `new KafkaTemplate<>(factory, overrides)` during the start.
- **Cause:** each factory had its own switch for `RollbackGuard`, and the starter set it only on beans, when the context started.
- **Fix:** the guard has one switch for all factories, which the starter sets before the context creates the application's beans.
- **Rejected:** a guard without a switch. With `verdict.enabled=false` or without Spring Boot, nothing exempts the containers that are beans, so each would stop at its first rollback.
- **Cost:** if one JVM runs contexts with and without the starter, the guard also applies to a `VerdictProducerFactory` of the latter.
- **Test:** `ListenerErrorHandlerTest.skipsNoRecordInAConstructedContainerWhoseProducerFactoryIsNoBean` and `skipsNoRecordInAConstructedContainerWhoseProducerFactoryIsAnEarlyCopy`, and the script `spring-rollback-guard-misses-factory`.
