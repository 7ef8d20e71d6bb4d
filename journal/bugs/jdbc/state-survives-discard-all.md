# Open: two kinds of connection state survive `DISCARD ALL`

- **Found by:** an independent tester of the clients.
- **Showed:** after one call had set a custom parameter, the next read it as the empty string instead of null, and a column's default was wrong. After two calls had used one type name in different schemas, the second failed.
- **Cause:** PostgreSQL keeps a custom parameter defined for its session, and lists it in no view. The driver caches the id of an unqualified type name.
- **What works:** a new connection for each call, which the committer already opens for a subclass or a wrapper of the data source. It is not the default, because it starts a server process for every checkout. That cost was not measured again.
- **Rejected on paper:** searching the statements for `SET` and `set_config` misses functions and triggers. Comparing `search_path` at a call's end misses a type that an earlier call has cached.
- **Test:** `JdbcCommitterIT.leavesNoEmptyCustomParameterForTheNextCall` is expected to fail.
