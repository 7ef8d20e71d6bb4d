# A Spring error handler that does not seek recovered one record without end

- **Found by:** a second independent reviewer of the Spring starter's fixes.
- **Showed:** a `@Transactional` listener in a transactional container never passed a record for which it always threw. No release had this bug.
- **Cause:** [an earlier fix](spring-nonseeking-handler-duplicates-records.md) made such a handler seek after every failure. The rollback processor then saw alternating exceptions, and reset its count.
- **Fix:** only a cluster failure seeks. A handler that seeks by itself [had this loop too](spring-rollback-only-recovery-never-commits.md).
- **Test:** `ListenerErrorHandlerTest.nonSeekingHandlerCausesNoRollbackForTheListenersOwnFailure`.
