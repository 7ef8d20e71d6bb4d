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

**Beside an outbox.** `benchmarks/libraries/JdbcBenchmark.java` with 16 threads in a closed loop, three alternating runs of 8 s. PostgreSQL, four nodes and the load shared
3 cores, with only the first-tier compiler. Rows and records agreed in every run.

| | Checkouts/s | Until the call returns, p50 / p99 ms | Until the delivery |
|---|---|---|---|
| `verdict-jdbc` | 481, 493, 566 | 28–32 / 45–53 | 26–31 / 43–54 |
| An outbox, polled in batches of 500 | 6,179, 6,108, 5,109 | 2.0–2.3 / 10–14 | 1,435–3,624 / 1,636–4,664 |

The outbox takes ten times the checkouts per connection, because its caller waits for one local commit and its relay batches. Its relay fell behind at that rate.
Most of `verdict-jdbc`'s time was the cluster's commit on those saturated cores, so this needs a run with a machine for each part.

**Tests:** `JdbcCommitterIT` crashes the application, PostgreSQL and the leaders at each step, and restores a backup under a prepared branch.
