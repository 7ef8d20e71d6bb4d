# `AtMostOnceConsumer.open` failed in the published library

- **Found by:** an independent tester of the clients. No release had the bug.
- **Showed:** every call threw `NoSuchMethodError` for `ConsumerConfig.configDef()`.
- **Cause:** 14258f8c called that method. The library relocates its return type, but `ConsumerConfig` is the application's. Only the checkout example used the relocated consumer, and it had not run since.
- **Fix:** `UncheckedDeserializer` uses only `ConsumerConfig`.
- **Test:** `.ci/check-packaging` runs the consumer from the installed library, with each supported version of kafka-clients.
