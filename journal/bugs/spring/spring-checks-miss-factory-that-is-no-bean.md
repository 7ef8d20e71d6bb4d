# A listener was neither refused nor guarded if its producer factory was no bean

- **Found by:** an independent tester of the clients, in the fix for [the rollback guard](spring-rollback-guard-misses-factory.md).
- **Showed:** a listener with manual acknowledgements skipped two of four orders during an outage.
- **Cause:** the starter exempted the container from the guard, but checked it only if a bean was a transactional `VerdictProducerFactory`.
- **Fix:** the check also finds the factories of templates, of transaction managers, and of the container's own manager. The guard acts only on that last one, so an exempt container is always a checked one.
- **Test:** `ListenerFormsTest.refusesAnUnsafeFormIfTheProducerFactoryIsNoBean`.
