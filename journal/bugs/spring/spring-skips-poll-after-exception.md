# An exception outside the listener made a container skip the rest of its poll

- **Found by:** an independent tester of the clients, in two forms (`spring-skips-poll-after-exception` and `spring-fix-tx-offsets-skips-records`).
- **Showed:** one exception of a `RecordInterceptor` or a deserializer skipped 6 to 10 of 22 orders. With `fixTxOffsets` and Spring Kafka 4.2, one offline partition made the container skip the orders of a healthy one.
- **Cause:** Spring only logs such an exception. The consumer's positions are already beyond the poll, so the next record's offset commits past the dropped ones.
- **Fix:** every configured container has an error handler, which stops the container unless `PollGuard` has seen the exception come from a poll, or from the commit before it.
  If `position` fails directly after a poll, `PollGuard` rewinds that poll, so an outage stops no container. A [later fix](spring-fix-tx-offsets-skips-poll-at-stop.md) keeps the stop itself from committing them.
  With `authExceptionRetryInterval`, an authorization failure reaches no handler, so its event makes the same decision. A second tester found that by reading, and it has only a unit test.
- **Failed:** recognizing the harmless exceptions by their stack traces. Kafka's `ApiException` has none, so a timeout of an interceptor looked like one of a poll. The new test showed that.
- **Rejected:** a rewind to the committed offsets overrides the application's seeks, and has no target in a new group. An automatic restart races with the application's own `stop`.
- **Cost:** a proxy around the consumer, which replaces a final field of the container. A container now stops after an exception that Spring would have logged. While a partition is offline, `fixTxOffsets` still delays the others.
- **Tests:** `PollGuardTest`. The first script now accepts a stopped container, as its README allows, and checks the result after a restart.
