# With `SET LOCAL ROLE`, the records committed and the row never did

- **Found by:** an independent tester of `verdict-jdbc`.
- **Showed:** the call returned `Committed`, the branch stayed prepared, and no alert fired.
- **Cause:** PostgreSQL makes the current role the owner of a prepared transaction, and only its owner may finish it. The tests ran as a superuser, who may finish any.
- **Fix:** the query before the prepare restores the connection's role. It first runs the deferred triggers, which would otherwise get that role's privileges.
  It now also runs if the application has closed its logical connection. All tests use an ordinary role.
- **Cost:** no further round trip.
- **Test:** `JdbcCommitterIT.commitsTheRowOfAnotherRole`, `runsDeferredTriggersInTheRoleOfTheStatements`.
