# `user set` leaves the former password valid with another mechanism

- **Found by:** an independent tester of the operator's tools.
- **Showed:** a user with a SCRAM-SHA-256 password still logged in with it after `verdict user set`, whose default is SCRAM-SHA-512.
- **Cause:** the command set one verifier, although it says that it replaces the password.
- **Fix:** it sets the new password for every mechanism that the user has. Deleting the others would have closed the user's connections. Kafka's admin API keeps its meaning of one password per mechanism.
- **Cost:** two mechanisms of one user can have different passwords only through Kafka's API.
- **Test:** `NativeSecurityIT.replacesThePasswordOfEveryMechanism`.
