# The archiver continued its chain across a rollback

- **Found by:** an independent tester of the backups.
- **Showed:** every node returned to a copy, and a restarted archiver joined both histories. `verify` passed, and the restore failed.
- **Cause:** the archiver compared only indexes and terms, which the second history used again.
- **Fix:** a manifest has checksums of the last 32 to 64 entries of each shard and the metadata. The archiver compares them whenever its cut comes over a new connection, and a new chain also compares those of its predecessor.
  After its reads, a round confirms that the cut's connection is still open, so no round spans a rollback. Nodes of 0.4.0 need no change for this.
- **Rejected:** a checksum of only the last entry, since two idle shards can log the same log time at one index. Refusing a cluster whose compared entries are deleted would end the backup after every long outage of the archiver.
- **Not covered:** a rollback after which retention deletes all those entries before the archiver returns, and one directly after a manifest of 0.4.0. Only the terms are compared then.
  `BackupContinuityTest.refusesARolledBackClusterAfterALongOutageOfTheArchiver` shows the first, and is expected to fail. A fix needs each shard to keep a random id and the first index of its recent terms in its state.
- **Cost:** one round trip and about 400 bytes for each point. A failover of the metadata leader repeats the running round.
- **Test:** `BackupContinuityTest.refusesAClusterOnlyIfItWasRolledBack` and `refusesARolledBackClusterInANewChain`.

## A withdrawn fix for deleted entries

Each manifest named up to eight running processes. If a compared entry was deleted, the archiver continued only if one of them still ran, since a rollback stops every node. That passed the expected failure.
But it also ended backups without any rollback. A tester stopped and started a cluster with over 1 MiB of metadata beside a running archiver, and `BackupCutTest` showed the same under ordinary crashes with a short retention.
It broke a promise within the fault model to guard a case outside it, so it was reverted. Starting a new chain instead is unsafe, because a standby would follow it on top of its logs.
A proof that survives retention is still to be tried: a random id for each term in a shard's state, or the outcome of the manifest's last commit.
