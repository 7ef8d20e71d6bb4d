# The archiver continued its chain across a rollback

- **Found by:** an independent tester of the backups.
- **Showed:** every node returned to a copy, and a restarted archiver joined both histories. `verify` passed, and the restore failed.
- **Cause:** the archiver compared only indexes and terms, which the second history used again.
- **Fix:** a manifest has checksums of the last 32 to 64 entries of each shard and the metadata. The archiver compares them whenever its cut comes over a new connection, and a new chain also compares those of its predecessor.
  After its reads, a round confirms that the cut's connection is still open, so no round spans a rollback. Nodes of 0.4.0 need no change for this.
- **Rejected:** a checksum of only the last entry, since two idle shards can log the same log time at one index. Refusing a cluster whose compared entries are deleted would end the backup after every long outage of the archiver.
- **Not covered:** a rollback directly after a manifest of 0.4.0. Only the terms are compared then.
- **Cost:** one round trip and about 400 bytes for each point. A failover of the metadata leader repeats the running round.
- **Test:** `BackupContinuityTest.refusesAClusterOnlyIfItWasRolledBack` and `refusesARolledBackClusterInANewChain`.

## A withdrawn fix for deleted entries

Each manifest named up to eight running processes. If a compared entry was deleted, the archiver continued only if one of them still ran, since a rollback stops every node. That passed the expected failure.
But it also ended backups without any rollback. A tester stopped and started a cluster with over 1 MiB of metadata beside a running archiver, and `BackupCutTest` showed the same under ordinary crashes with a short retention.
It broke a promise within the fault model to guard a case outside it, so it was reverted. Starting a new chain instead is unsafe, because a standby would follow it on top of its logs.

## The fix for deleted entries

From cluster version 5, the first entry of each term names the leader's incarnation id, and a shard's state keeps the first index of its last 1,024 runs of one process (`LeaderHistory`). Each cut has those runs, and each manifest has the process that appended each shard's last entry.
A rollback restarts every process, so the second history has another process at that index. An ordinary restart only adds runs, so unlike the withdrawn fix, this refuses no intact cluster.

- **Not covered:** a rollback at cluster version 4, one that also restores the processes' memory, and one that is followed by over 1,024 changes of leader in every shard before the archiver returns. The checksums remain for those cases and for the metadata.
- **Cost:** one record for each term, and up to about 14 KB in each shard's snapshot and for each shard in a cut.
- **Test:** `BackupContinuityTest.refusesAClusterAfterALongOutageOfTheArchiverOnlyIfItWasRolledBack`, and the script `archiver-misses-rollback-after-long-outage`.
