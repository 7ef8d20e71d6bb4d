# A second failover to the same timeline raised no alert (partly open)

- **Found by:** an independent tester of the fixes of `verdict-jdbc`.
- **Showed:** after a reported failover to timeline 2, the promotion of a second standby lost rows without an alert. So did the switches from timeline 2 to 1 and back to 2.
- **Cause:** the alert's idempotency key named only the timeline's number, which identifies neither a promotion nor a switch.
- **Fix:** `FailoverReporter` numbers the switches, and records the server of each. An instance alerts unless its server is that of the last switch.
  A server's id is its timeline and, after timeline 1, its start time.
- **Rejected, by reasoning:** the promotion's WAL position as the id, because two standbys can share it, a clean restart erases it and a crash changes it.
  The timeline's history file, which an ordinary role cannot read. A random id in the database would outlast restarts, but needs an object in the application's database.
- **Cost:** each restart of a server that was ever promoted raises one false alert. An instance's start takes one background key lookup for each recorded switch.
- **Open:** a copy that starts on timeline 1 without a promotion looks like a restart. The start time would reveal it, but every restart of every database would then alert.
  By reading, a server is also missed if the application leaves it before a resolver has recorded it. Closing that would make each call wait for the record, which was not built.
- **Test:** `JdbcCommitterIT.alertsForASecondSwitchToTheSameTimeline`, and the script `jdbc-repeated-failover-is-silent`. `alertsIfACopyWithoutAPromotionLosesARow` is expected to fail.
