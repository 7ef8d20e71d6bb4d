# A listener method's error handler receives the cluster's failures

- **Found by:** an independent reviewer of the Spring starter's fixes.
- **Showed:** a `KafkaListenerErrorHandler` that returned normally dropped 39 of 60 orders during an outage.
- **Cause:** it runs inside the listener, so the container sees a success. An unreleased sentence of the manual said that no handler sees these failures.
- **Fix:** the manual only. Such a handler is the application's `catch` block, and the behavior is unchanged.
- **Test:** none.
