# One call's schema received the next call's row

- **Found by:** an independent tester of `verdict-jdbc`.
- **Showed:** after a call with `setSchema("tenant")`, the next call's row was in that schema.
- **Cause:** the pool reused a connection without a reset. Settings outlast `PREPARE TRANSACTION`.
- **Fix:** after each call, a PostgreSQL connection gets `DISCARD ALL`, and then the settings and driver properties with which the data source returned it.
  A connection to another database is closed, because JDBC has no portable reset.
- **Rejected:** restoring only the properties that `Connection` has setters for. A tenant is usually selected with SQL, such as `SET app.tenant`.
- **Cost:** two more round trips for each call, and no reuse of server-side prepared statements. With another database, a new connection for each call.
  `JdbcBenchmark` with 16 threads, two nodes and PostgreSQL on 3 cores of a busy machine gave 820, 1,195, 1,218 and 1,499 checkouts/s before all fixes of this release's `verdict-jdbc`,
  and 743, 824, 1,027 and 764 with them, in alternating runs of 6 s.
- **Follow-up:** the reset first [dropped custom parameters](reset-drops-custom-parameter.md).
- **Test:** `JdbcCommitterIT.passesNoConnectionStateToTheNextCall`.

## A cheaper reset, which failed

Commit a7d8de74 sent the parts of `DISCARD ALL` and the initial settings in one round trip, and kept the driver's prepared statements. That [committed a wrong row](cached-statement-inherits-state.md) and was reverted. It ran `DEALLOCATE ALL` only after a call has used SQL's `PREPARE`.
`JdbcBenchmark` ran as above, with each version of the library on the same client and cluster. Each column has four alternating runs of 6 s, of which the first warmed up the cluster.

| | 0.4.0, without a reset | `DISCARD ALL` | One round trip |
|---|---|---|---|
| Checkouts per second | 863, 2,105, 1,896, 2,136 | 875, 1,113, 1,270, 1,431 | 1,519, 1,265, 1,639, 1,402 |
| PostgreSQL's CPU time for each, in µs | 454, 377, 433, 362 | 782, 734, 698, 710 | 529, 643, 562, 608 |

That won back under half of the cost. The machine was busy, so the CPU time is the steadier figure. Two further steps were rejected as unsafe:

- A reset in the round trip before the prepare would release the call's advisory locks before its row is visible.
- A wrapped data source still gets a connection for each call, because its [custom parameters](reset-drops-custom-parameter.md) cannot be listed. It only no longer reads `pg_settings`.
