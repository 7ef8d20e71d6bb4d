# One call's schema received the next call's row

- **Found by:** an independent tester of `verdict-jdbc`.
- **Showed:** after a call with `setSchema("tenant")`, the next call's row was in that schema.
- **Cause:** the pool reused a connection without a reset. Settings outlast `PREPARE TRANSACTION`.
- **Fix:** after each call, a PostgreSQL connection gets `DISCARD ALL`, and then the settings and driver properties with which the data source returned it.
  A connection to another database is closed, because JDBC has no portable reset.
- **Rejected:** restoring only the properties that `Connection` has setters for. A tenant is usually selected with SQL, such as `SET app.tenant`.
- **Cost:** two more round trips for each call, and no reuse of server-side prepared statements. With another database, a new connection for each call.
  `JdbcBenchmark` with 16 threads, two nodes and PostgreSQL on 3 cores of a busy machine gave 820, 1,195, 1,218 and 1,499 checkouts/s before all fixes of this release's `verdict-jdbc`,
  and 743, 824, 1,027 and 764 with them, in alternating runs of 6 s. A reset that keeps the prepared statements was not tried.
- **Follow-up:** the reset first [dropped custom parameters](reset-drops-custom-parameter.md).
- **Test:** `JdbcCommitterIT.passesNoConnectionStateToTheNextCall`.
