# `backup verify` accepted a backup without a registered broker

- **Found by:** an independent tester of the operator's tools.
- **Showed:** a broker with the only replica of a partition had not run since a restore. The next backup lacked it, and `backup verify` exited with 0.
- **Cause:** the expected nodes were those whose addresses some part had stored, and a restore discards these addresses.
- **Fix:** the controllers' parts decide. `RestorePlan` takes the voters of their groups, and replays the metadata log for the registered brokers.
  The stored addresses count only if a voter of that log is missing, or its membership was changing.
- **Test:** `BackupIT.requiresABrokerExactlyWhileItIsRegistered`.
