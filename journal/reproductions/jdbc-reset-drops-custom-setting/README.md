wrong answer

# verdict-jdbc's new reset empties a data source's custom parameter, so later rows get no tenant

- **Promises:** a program that worked with release 0.4.0 keeps working; `XaSession.resetSession` ("in the state of a new connection").
- **Trigger:** the `XADataSource` runs `SET shop.tenant = 'acme'` on each new connection, and a column default, trigger or row policy reads it. No fault.
- **Expected:** every row has the tenant `acme`, as with release 0.4.0.
- **Observed:** only each connection's first call has it. Later calls return `Committed` and store the tenant `''`, without an error or an alert. `current_setting` does not fail, because a reset parameter is empty rather than undefined.
- **Cause:** `PostgresqlSession` restores only the rows of `pg_settings` after `DISCARD ALL`, and that view omits custom parameters (and, by reading, `session_authorization`).
  The journal (`jdbc-schema-leaks-into-next-call.md`) names this limit. `docs/jdbc.md` only advises the URL or `ALTER ROLE` for defaults, and neither the known issues nor an upgrade step says that such a data source now writes wrong rows.
- **Fix hint:** at least an upgrade step and a sentence in the manual. Or reuse connections only if the data source is the driver's own class.
- **Repeats:** 2 of 2 runs. `CONTROL=1` (a built-in parameter) passes, and so does release 0.4.0 with the custom one.
