# A replaced password applied again after a restart

- **Found by:** an independent tester.
- **Showed:** a Kafka client logged in with it, added an ACL for itself, and stayed connected.
- **Cause:** that of [the restarted cluster that denied topics](bug-restarted-node-denies-topics.md), which has the fix and its limits.
- **Test:** `StaleMetadataTest.kafkaClientIsDisconnectedUntilTheMetadataIsCurrent`, `ScramAccountTest.currentMetadataRevokesALoginWithAnOutdatedPassword`.
