other

# A committed order's branch of another database role stays prepared without an alert

- **Promise:** docs/jdbc.md (Alerts): an `SQLException` alert if the branch cannot be finished, "for example because another role owns it". The same page asks for one role in all instances, so this alert is the only safeguard against that mistake.
- **Trigger:** an instance dies between the commit of its records and that of its branch. Its successor logs in as a sibling role, as after a rotation of credentials.
- **Cause:** the driver's `recover` (42.7.15) filters `pg_prepared_xacts` by `pg_has_role(current_user, owner, 'member')`, so `listPreparedBranches` never sees the branch. `JdbcCommitterIT.settlesOtherBranchesAndAlertsIfTheDatabaseRefusesSome` uses only the role `tenant`, which the application can assume. An ordinary role can read that view without the filter.
- **Expected:** a row or an alert for order-2, whose call returned `Committed`.
- **Observed:** after 30 s there is no row and no alert, and the branch keeps its locks.
- **Repeats:** 2 of 2 runs. `CONTROL=1` keeps the role, and passes. The script uses `StockCheckout.java` of `jdbc-resolver-stops-after-return-to-former-primary`.
