loss

# A second database failover loses rows without an alert

- **Promise:** with PostgreSQL, every failover raises an alert (docs/jdbc.md).
- **Trigger:** after a reported failover to timeline 2, either another standby of the first primary is promoted, or the application returns to the first primary and then to timeline 2.
- **Cause:** `FailoverReporter` keys an alert by the timeline's number, and the key `timeline-2` has already committed.
- **Expected:** an alert.
- **Observed:** committed orders have no row, and no instance alerts. The control passes.
