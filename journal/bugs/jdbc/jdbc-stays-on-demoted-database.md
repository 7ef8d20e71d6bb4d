# After a switchover, every call failed until the application restarted

- **Found by:** an independent tester of `verdict-jdbc`.
- **Showed:** a connection that had reached the demoted server failed each call with "read-only transaction" for over 60 s.
- **Cause:** a connection returned to the pool after any successful rollback.
- **Fix:** the reset after each call also asks whether the server is read-only, and then all idle connections are closed. The SQLState would not do, because the application may wrap or replace the exception.
  The resolver's query for the timeline fails on a standby, so it reconnects too.
- **Test:** `JdbcCommitterIT.leavesADatabaseThatIsReadOnly`.
