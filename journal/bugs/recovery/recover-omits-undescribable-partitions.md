# `recover` omitted the partitions that its user could not describe

- **Found by:** an independent tester who reviewed the fixes of restore and `recover`.
- **Showed:** with only `alter` on the cluster, `recover` reported no loss, and the lost partitions stayed offline.
- **Cause:** it took the partitions from metadata that was filtered by the user's topic ACLs.
- **Fix:** it reads a controller's log, which now includes every topic. That request needs `alter` on the cluster, with which a user
  can grant itself any ACL anyway. ACLs and verifiers are still omitted.
- **Cost:** one metadata snapshot per examination.
- **Test:** `NativeSecurityIT.recoverySeesEveryPartitionWithAlterOnTheCluster`.
