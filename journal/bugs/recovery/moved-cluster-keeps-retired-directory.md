# A moved cluster accepted a directory that `recover` had retired

- **Found by:** a reviewer, by reading, and reproduced in the simulator. No release had the bug.
- **Showed:** a cluster moved to other addresses, and later recovered from the loss of two controllers' disks. One of those disks returned while only the other's replacement ran, and kept its logs.
- **Cause:** a node took any excluded run as the sign of a restore, after which it [retires only the runs that it knows](retirement-erases-restored-controllers.md). A move excludes runs too, and a replacement knows none.
- **Fix:** `ExcludeRuns` says whether the cluster was restored.
- **Cost:** a field in an unreleased message.
- **Test:** `RelocationTest.movedClusterRejectsADirectoryThatARecoveryRetired`.
