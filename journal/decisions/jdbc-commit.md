# Committing a database transaction with the records

**Problem.** A checkout also writes a row. Kafka needs an outbox and a connector for that, because its commit has no outcome that another process can ask for.

**Design.** Verdict is the last resource of a two-phase commit, and its state log is the transaction manager's log. So the library stores nothing.

| Choice | Why |
|---|---|
| The XID is the attempt's handle | With the key, a duplicate's prepared row would commit too. |
| One attempt per call | A retry would run the application's statements again inside one call. The caller already retries `Unknown`. |
| A failure of the statements looks up the key | A duplicate usually fails on a unique index, and must still get `Committed`. |
| The resolver reads the status for 5 s before it resolves | Resolving aborts a live instance's attempt. That is safe, so the delay is only an optimization. |
| Its own small pool | Common pools handle `XAConnection` only together with a JTA transaction manager. |

**PostgreSQL's silent rollback.** After a failed statement that the application has caught, `PREPARE TRANSACTION` succeeds as a `ROLLBACK`. The records would then commit
without their row. So the branch must appear in `recover` before the commit request leaves, which costs one query.

**`XAER_NOTA`** cannot tell a branch that another instance settled from one that an asynchronous replica lost. A marker row could, but it would add a table and a write to every checkout.

**Tests:** `JdbcCommitterIT` crashes the application, PostgreSQL and the leaders at each step, and restores a backup under a prepared branch.
