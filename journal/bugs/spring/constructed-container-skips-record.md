# A container that is no bean skipped records during an outage

- **Found by:** a reviewer of release 0.5.0's expected failures.
- **Showed:** an application constructed a transactional container without calling `installHandler`. During 30 s without a quorum, it skipped both new orders.
- **Cause:** such a container publishes no event, so the starter never sees it, and Spring's default processor skips a record after ten attempts.
- **Fix:** the producer factory sees each of its transactions (`RollbackGuard`). If one begins although the previous one has neither committed nor reached the starter's handling, the factory throws an `Error`, which is the only failure that stops a container. No later offset has committed by then.
- **Rejected:** waiting in `beginTransaction` until the outage ends, because ten aborts would still skip the record. Stopping at the first transaction, because a `VerdictAfterRollbackProcessor` is invisible until a failure.
- **Cost:** such a container stops at any rollback, even with a processor of the application's that would have retried. Each of its transactions walks a few stack frames. Containers that are beans or come from a factory are exempt.
- **Not changed:** with `installHandler`, or as a bean, a constructed container keeps Spring's default processor for [a record's own failures](default-handler-skips-record.md).
- **Test:** `ListenerErrorHandlerTest.skipsNoRecordInAConstructedContainerWithTheDefaultProcessor` and `leavesTheRollbacksOfAnUnmanagedListenerToSpring`, and the script `spring-constructed-container-skips-record`.
