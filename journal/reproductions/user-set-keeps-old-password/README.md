other (security): a replaced password keeps working

**Promise:** `verdict user set --help`, "Create a user, or replace its password"; docs/security.md, Operating, where a changed password applies to new connections.

**Trigger:** a user has a SCRAM-SHA-256 password, from `--mechanism` or from Kafka's admin API. The operator replaces it with `verdict user set NAME`, whose default mechanism is SCRAM-SHA-512.

**Cause:** `UserCommand.setUser` sends one `SetUser` for one mechanism, and neither removes nor mentions the other verifier. `user delete` does cover both. The output names the mechanism, and Kafka's own API also keeps one password per mechanism, but the manual states neither.

**Expected:** the old password is refused, or the command refuses to leave it valid.

**Observed:** a new connection logs in with the old password, and commits.

**Repeats:** 2 of 2. With `CONTROL=1`, both passwords have the default mechanism, and the old one is refused.
