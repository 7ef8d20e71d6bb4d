loss

# One exception between the fetch and the listener makes a transactional container skip other records

- **Promise:** I2: a synchronous listener in a transactional container processes each record exactly once.
- **Trigger:** Spring Boot's defaults, no fault, and one transient exception. `TRIGGER=interceptor`: a `RecordInterceptor` bean throws. `TRIGGER=deserializer`: a deserializer throws an undeclared `IOException`, as Kotlin code with Jackson 2 or a schema registry does, so that the poll throws.
- **Cause:** the exception leaves `pollAndInvoke`, and Spring only logs it (`handleConsumerException`). The consumer's positions have advanced past the rest of the poll, or past the other partitions' records that `FetchCollector` had collected. The starter rewinds only after a rollback, so the next record's transaction commits an offset beyond them. Without an application's handler, a transactional container has no `CommonErrorHandler` to get `handleOtherException`, and `VerdictErrorHandler` only delegates that call. By reading, Spring behaves the same on Kafka. `AtMostOnceConsumer` already handles the deserializer's case.
- **Expected:** orders 1 to 22, or a stopped container.
- **Observed:** the interceptor's failure on order 15 skips 15 to 20. The deserializer's failure in partition 1 skips 1 to 10, which are all in partition 0. The container keeps running.
- **Repeats:** 2 of 2 runs with each trigger. With `CONTROL=1`, the listener throws instead, and nothing is skipped.
