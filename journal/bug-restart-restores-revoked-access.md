# A replaced password applied again after a restart

- **Found by:** an independent tester.
- **Showed:** a Kafka client logged in with it, added an ACL for itself, and stayed connected.
- **Cause:** that of [the restarted cluster that denied topics](bug-restarted-node-denies-topics.md), which has the fix and its limits.
- **Open:** without a quorum, a restarted node applies its checkpoint's cluster ACLs, and after 10 s its passwords. `verdict recover` needs both, and the revocation may exist only on the missing majority. `AuthorizerTest.outdatedClusterAclAllowsNothing` is expected to fail.
- **Test:** `StaleMetadataTest.kafkaClientIsDisconnectedUntilTheMetadataIsCurrent`, `ScramAccountTest.currentMetadataRevokesALoginWithAnOutdatedPassword`.
