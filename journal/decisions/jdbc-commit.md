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
without their row. So the branch must answer `SELECT 1` before its prepare. With another database, or a connection that the application has closed, it must appear in `recover` instead.

**`XAER_NOTA`** cannot tell a branch that another instance settled from one that an asynchronous replica lost. A marker row could, but it would add a table and a write to every checkout.
Release 0.5.0 [compares WAL positions](../bugs/jdbc/failover-loses-row-silently.md) instead.

**Beside an outbox.** `benchmarks/libraries/JdbcBenchmark.java` with 16 threads in a closed loop, three alternating runs of 8 s. PostgreSQL, four nodes and the load shared
3 cores, with only the first-tier compiler. Rows and records agreed in every run.

| | Checkouts/s | Until the call returns, p50 / p99 ms | Until the delivery |
|---|---|---|---|
| `verdict-jdbc` | 481, 493, 566 | 28–32 / 45–53 | 26–31 / 43–54 |
| An outbox, polled in batches of 500 | 6,179, 6,108, 5,109 | 2.0–2.3 / 10–14 | 1,435–3,624 / 1,636–4,664 |

The outbox took ten times the checkouts, but its relay fell behind. A wall-clock profile gave two causes.

1. **The closed loop.** A call spent 87% of its time in the cluster's commit, on saturated cores. An outbox's caller waits for no replicated commit, and its relay has one transaction per 500 orders.
2. **`recover` after every prepare,** the first check for the silent rollback. It lists and parses every prepared branch, so the total cost was quadratic in the concurrent calls. `SELECT 1` replaced it.

Checkouts/s in three alternating runs of 4 to 6 s. Rows and records agreed in every run.

| Setup | Threads | With `recover` | With `SELECT 1` | The outbox |
|---|---|---|---|---|
| 4 nodes, PostgreSQL and the load on 3 cores | 128 | 869, 1,049, 847 | 1,769, 1,878, 1,540 | |
| 9 nodes, PostgreSQL and the load on 32 vCPUs | 16 | 2,158, 2,323, 2,544 | 2,705, 2,642, 2,732 | 12,261, 12,585, 12,676 |
| | 64 | 4,350, 5,357, 5,816 | 5,255, 6,377, 6,986 | |

At 64 threads the ranges overlap. At 16, a call takes 5.8 ms against the outbox's 1.2, and its record arrives after 4.9 ms against 13. The remaining factor of 4.6 is that latency: two database commits and the cluster's, in sequence.

**Not built:** returning the connection during the cluster's commit. Calls that wait for a prepared branch's locks could then hold every connection that its commit needs.

**Tests:** `JdbcCommitterIT` crashes the application, PostgreSQL and the leaders at each step, and restores a backup under a prepared branch.
