# A Spring listener repeated a committed record while its trust store was being replaced

- **Found by:** an independent tester of the clients.
- **Showed:** a commit's response was lost while the trust store's file was missing, and the record was processed twice.
- **Cause:** the resolving client opens on first use, and reads the store. Only an unavailable cluster kept a listener's commit waiting, so this failure reached the container, which redelivered.
- **Fix:** the commit resolves again after every failure, including a withdrawn permission. Only a lost outcome, an interrupt or a close ends it.
- **Test:** `VerdictKafkaProducerTest.resolvesWithoutTimeoutThroughFailuresThatAnOperatorCanRepair`.
