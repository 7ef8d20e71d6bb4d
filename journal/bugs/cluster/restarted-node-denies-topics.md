# A restarted cluster served its checkpoint's metadata

- **Found by:** an independent tester.
- **Showed:** for up to 2 s after a restart, admin clients were told that a recent topic did not exist. By the code, revoked ACLs and users and former partition counts applied too.
- **Cause:** until a leader is elected, a controller publishes its last checkpoint, and any version above 0 counted as current.
- **Fix:** until its metadata has reached a version that the metadata leader announced (`ClusterView.isMetadataCaughtUp`), a node disconnects Kafka clients, gives producers no metadata, and refuses retriably what needs an ACL.
  `VerdictAdmin` waits before it lists or describes topics. A login of that time ends if its password proves outdated. Super users with a certificate are still served, because `verdict recover`
  [runs without a quorum](../security/restart-restores-revoked-access.md).
- **Cost:** a new admin client cannot list or describe topics without a controller majority. Admin clients of earlier releases, and producers of release 0.1, still read the checkpoint.
- **Test:** `StaleMetadataTest`, `AuthorizerTest.outdatedTopicAclAllowsNothing`, `ScramAccountTest.currentMetadataRevokesALoginWithAnOutdatedPassword`.
