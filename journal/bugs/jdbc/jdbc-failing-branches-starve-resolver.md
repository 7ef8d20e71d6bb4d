# Branches that could not be settled starved all others

- **Found by:** an independent tester of `verdict-jdbc`.
- **Showed:** behind twenty branches of another role, most of a dead instance's eight committed orders had no row after 40 s, and no alert fired.
- **Cause:** a scan ended at its first failure, and always had the same order.
- **Fix:** a failure affects only its branch. The third refusal of a branch raises an alert, which repeats each minute while the resolver keeps trying.
  One refusal does not suffice, because PostgreSQL also refuses a branch that another instance is finishing. An exception of the alert handler no longer ends a scan either.
- **Test:** `JdbcCommitterIT.settlesOtherBranchesAndAlertsIfTheDatabaseRefusesSome`.
