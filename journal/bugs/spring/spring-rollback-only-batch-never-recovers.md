# An error handler cannot recover the batch of a `@Transactional` listener

- **Found by:** the starter's fixer.
- **Showed:** in a unit test with a transactional container and a handler that seeks, a recovered batch was redelivered. A record that always fails thus blocks its partition.
- **Cause:** the listener's exception marks the container's transaction as rollback-only, and the handler recovers inside it.
- **Open:** [the fix for record listeners](spring-rollback-only-recovery-never-commits.md) runs the handler in a new transaction. A batch handler calls the listener again, which would mark that one too.
  No fix was tried.
- **Test:** `ListenerErrorHandlerTest.recoversABatchAlthoughTheContainersTransactionIsRollbackOnly`, expected to fail. `recoversABatchInTheContainersTransaction` is its control.

Release 0.4.0 [ends this](../../decisions/spring-listener-forms.md), and replaces the tests named here.
