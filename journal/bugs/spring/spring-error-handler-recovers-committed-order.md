# A Spring recoverer received an order that later committed

- **Found by:** an independent tester of the clients.
- **Showed:** while the output partition was offline for 15 s, a `DefaultErrorHandler` passed an order to its recoverer. The order was redelivered anyway, and committed.
- **Cause:** an error handler runs before the rollback processor, and counted the aborts.
- **Fix:** [the same wrapper](spring-annotated-listener-skips-records.md).
- **Test:** `ListenerErrorHandlerTest.recoversNoRecordDuringAnOutage`.
