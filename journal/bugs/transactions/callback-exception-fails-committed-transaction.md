# A callback's checked exception made a commit look failed

- **Found by:** an independent tester of the clients and connectors.
- **Showed:** `commitTransaction` threw the `IOException` of a send's callback, although it had committed. `commitRecords` threw that of a serializer.
- **Cause:** only unchecked exceptions were caught, but Kotlin and Scala code throws checked ones without declaring them.
- **Fix:** callbacks, serializers and `getIdempotencyKey` are guarded against every exception.
- **Test:** `VerdictKafkaProducerTest.commitsAlthoughACallbackThrowsACheckedException`, `BlockingProducerTest.reportsASerializersCheckedExceptionAsAnOutcome`.
