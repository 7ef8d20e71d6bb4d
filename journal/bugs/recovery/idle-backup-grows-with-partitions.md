# An idle backup grew by 1.9 GB a day, which `backup list` omitted

- **Found by:** an independent tester of the backups.
- **Showed:** with 2,000 partitions and no writes, each restore point added 22 kB.
- **Cause:** every manifest lists every group, and the reported size counted only data objects.
- **Fix:** from cluster version 5 on, manifests are compressed with gzip. That cluster now adds 286 MB a day. The reported size includes the manifests.
- **Rejected:** listing only the changed groups. The binary searches read single manifests, and would each need a base too.
- **Cost:** release 0.4.0 calls such a manifest damaged, so archivers and standbys must be upgraded before the cluster version rises. The growth is still linear in the number of partitions.
- **Test:** `BackupScaleTest.idleBackupGrowsLittleAndReportsItsWholeSize`.
