loss

# The rollback guard lets a constructed container recover an aborted record, and commit its offset

- **Promise:** I4; docs/integration.md (Listeners): without `installHandler`, a constructed transactional container "stops with an `Error` after its first failed transaction, and a restart continues with that record" (48599ef4).
- **Trigger:** the container's `DefaultAfterRollbackProcessor` has no retries and `commitRecovered`, which is a usual setup for dead letters. The output partition is offline for 20 s.
- **Cause:** `RollbackGuard` acts only at the next listener transaction. `isListenerTransaction` is false for the one that `recordAfterRollback` begins, so the recoverer gets the valid record, and that transaction commits its offset.
- **Expected:** `order-1 order-2 order-3` after the restart.
- **Observed:** `order-1 order-3`. The recoverer got order-2.
- **Repeats:** 2 of 2 runs. `CONTROL=1` calls `installHandler`, and passes.
