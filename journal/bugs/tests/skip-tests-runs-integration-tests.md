# `mvn install -DskipTests` ran all multi-process tests

- **Found by:** an independent tester of the clients.
- **Showed:** the documented command for installing the client took about 7 minutes.
- **Cause:** this version of Failsafe ignores `skipTests`.
- **Fix:** `skipITs` follows it.
- **Test:** `.ci/check-packaging` installs with `-DskipTests` and names an absent multi-process test.
