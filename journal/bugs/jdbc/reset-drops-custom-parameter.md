# The reset of a connection dropped a data source's custom parameter

- **Found by:** an independent tester of the fix for [leaking connection state](jdbc-schema-leaks-into-next-call.md). No release had it.
- **Showed:** a data source ran `SET shop.tenant` on each new connection. From the second call on, rows were committed with an empty tenant.
- **Cause:** `DISCARD ALL` resets custom parameters, and `pg_settings` does not list them, so they cannot be restored.
- **Fix:** only connections of the driver's own data source are reused, since it sets no custom parameter. Any other data source gets a new connection for each call.
- **Cost:** a wrapped data source pays for a connection in every call. The two tests of reuse now use the driver's data source without the tests' wrapper.
- **Test:** `JdbcCommitterIT.keepsACustomParameterThatTheDataSourceSets`.
