lost rows

# A database failover loses the row of an instance that has ended, without an alert

- **Promise:** with `verdict-jdbc`, `Committed` means that the row commits, or an alert says that it may not have.
- **Trigger:** the promotion of an asynchronous standby, after the instance that committed the row has ended.
- **Expected:** the next instance alerts, and later ones do not.
- **Observed:** `order-1` has a record and no row, and no instance alerts.
