# An application with a prototype container bean did not start

- **Found by:** an independent reviewer of the Spring starter's fixes.
- **Showed:** startup failed with `UnsatisfiedDependencyException`. No release had this bug.
- **Cause:** the [search for containers](spring-annotated-listener-skips-records.md) instantiated prototypes.
- **Fix:** it lists only singletons. Other container beans are wrapped as they are created.
- **Test:** `ListenerErrorHandlerTest.createsNoPrototypeContainer`.
