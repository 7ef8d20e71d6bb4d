# `backup verify` required an unregistered broker

- **Found by:** an independent tester of the operator's tools.
- **Showed:** if any node was stopped while a broker was unregistered, every later backup exited with 4.
- **Cause:** that node kept the broker's address, from which the expected nodes were derived.
- **Fix:** [the metadata log decides](verify-accepts-missing-broker-after-restore.md).
- **Test:** `BackupIT.doesNotRequireAnUnregisteredBrokerThatAnotherNodeHasMet`.
