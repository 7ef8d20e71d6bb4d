# One call's schema received the next call's row

- **Found by:** an independent tester of `verdict-jdbc`.
- **Showed:** after a call with `setSchema("tenant")`, the next call's row was in that schema.
- **Cause:** the pool reused a connection without a reset. Settings outlast `PREPARE TRANSACTION`.
- **Fix:** after each call, a PostgreSQL connection gets `DISCARD ALL`, and then the settings and driver properties with which the data source returned it.
  A connection to another database is closed, because JDBC has no portable reset.
- **Rejected:** restoring only the properties that `Connection` has setters for. A tenant is usually selected with SQL, such as `SET app.tenant`.
- **Cost:** two more round trips for each call, and no reuse of server-side prepared statements. With another database, a new connection for each call.
- **Limit:** a custom setting that a wrapping data source applies with `SET` is not restored, because `pg_settings` does not list it.
- **Test:** `JdbcCommitterIT.passesNoConnectionStateToTheNextCall`.
