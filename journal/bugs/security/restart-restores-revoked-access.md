# A replaced password applied again after a restart

- **Found by:** an independent tester.
- **Showed:** a Kafka client logged in with it, added an ACL for itself, and stayed connected.
- **Cause:** that of [the restarted cluster that denied topics](../cluster/restarted-node-denies-topics.md), which has the fix and its limits.
- **Second fix:** the first still applied the checkpoint's cluster ACLs, and after 10 s its passwords, for the sake of `verdict recover`. The revocation may exist only on the missing majority, so now neither applies, and a restricted client gets no metadata. Super users and certificates come from the configuration.
- **Cost:** a node that restarted without a quorum can be diagnosed and recovered only with a certificate. A node's own always qualifies.
- **Test:** `AuthorizerTest.outdatedClusterAclAllowsNothing`, `RevokedAccessIT`, `StaleMetadataTest.kafkaClientIsDisconnectedUntilTheMetadataIsCurrent`.
