# A prepared statement kept an earlier call's time zone

- **Found by:** an independent tester of the fixes of `verdict-jdbc`. No release had the optimization that caused it.
- **Showed:** after six calls with `SET LOCAL TIME ZONE 'Asia/Tokyo'`, a call in UTC committed a time that was nine hours off.
- **Cause:** the [cheaper reset](jdbc-schema-leaks-into-next-call.md#a-cheaper-reset-which-failed) kept the driver's server-side statements, on the wrong assumption that they hold no state of a call.
  PostgreSQL converts a `timestamptz` literal when it parses the statement, and a change of the time zone does not invalidate the result.
- **Fix:** the reset runs `DISCARD ALL` again.
- **Rejected:** keeping the statements unless a call has changed a setting, because `SET LOCAL` leaves no trace after the call.
- **Cost:** the whole gain of that optimization. In its measurement, PostgreSQL needed 698 to 782 µs of CPU time for each checkout with `DISCARD ALL`, and 529 to 643 µs without.
- **Test:** `JdbcCommitterIT.passesNoTimeZoneToTheNextCallThroughAPreparedStatement`, and the script `jdbc-cached-statement-inherits-state`.
