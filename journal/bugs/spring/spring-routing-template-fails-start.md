# An application with a `RoutingKafkaTemplate` could not create the `OutcomeProducer`

- **Found by:** an independent tester of [the search for producer factories](spring-checks-miss-factory-that-is-no-bean.md), before its release.
- **Showed:** the start failed with "This method is not supported".
- **Cause:** the search asked every template for its factory, and that class throws.
- **Fix:** it skips a routing template, which supports no transactions.
- **Test:** `VerdictAutoConfigurationTest.startsWithARoutingTemplateBesideANativeProducer`.
