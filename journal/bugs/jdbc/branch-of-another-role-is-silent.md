# A branch of another database role stayed prepared without an alert

- **Found by:** an independent tester of the clients.
- **Showed:** after a rotation to a sibling role, a committed order had neither a row nor an alert.
- **Cause:** the driver's `recover` lists only the branches of roles that the user is a member of. The existing test used such a role.
- **Fix:** with PostgreSQL, the resolver reads `pg_prepared_xacts` itself.
- **Test:** `JdbcCommitterIT.settlesOtherBranchesAndAlertsIfTheDatabaseRefusesSome`, with the owner `sibling`.
