# A Spring error handler that does not seek repeated records after an outage

- **Found by:** an independent reviewer of the Spring starter's fixes.
- **Showed:** with `setSeekAfterError(false)` in a container that manages transactions, records were committed twice after an abort. [An earlier fix](spring-annotated-listener-skips-records.md) caused it.
- **Cause:** the container retained the failed records in memory, and the rollback processor also sought back to them.
- **Fix:** in such a container, `VerdictErrorHandler` seeks after a cluster failure.
- **Test:** `ListenerErrorHandlerTest.processesEachRecordOnceInTheContainersTransactions`.
