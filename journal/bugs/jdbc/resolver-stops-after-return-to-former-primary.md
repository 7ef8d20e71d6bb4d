# After a return to a former primary, the resolver raised no alert and settled no branch

- **Found by:** an independent tester of the clients.
- **Showed:** a committed order's branch stayed prepared, and every later call waited for its lock.
- **Cause:** the resolver took a timeline below that of its latest call for an outdated connection, and reconnected in every scan. Only a new call could end that.
- **Fix:** it reconnects only if that call is newer than its connection. A new connection to the earlier timeline is a return, so it reports the later timeline's calls and continues. The calls that this server has itself prepared get no alert.
- **Test:** `JdbcCommitterIT.alertsAfterAReturnToAFormerPrimaryWithoutAnotherCall`.
