# The archiver continued its chain across a rollback

- **Found by:** an independent tester of the backups.
- **Showed:** every node returned to a copy, and a restarted archiver joined both histories. `verify` passed, and the restore failed.
- **Cause:** the archiver compared only indexes and terms, which the second history used again.
- **Fix:** a manifest has checksums of the last 32 to 64 entries of each shard and the metadata. The archiver compares them whenever its cut comes over a new connection, and a new chain also compares those of its predecessor.
  After its reads, a round confirms that the cut's connection is still open, so no round spans a rollback. Nodes of 0.4.0 need no change for this.
- **Rejected:** a checksum of only the last entry, since two idle shards can log the same log time at one index. Refusing a cluster whose compared entries are deleted would, by itself, end the backup after every long outage of the archiver.
- **Second case:** retention deleted the compared entries before the archiver returned, and the chain still joined both histories.
- **Second fix:** a manifest names the incarnation ids of up to eight nodes. If a compared entry is deleted, the archiver continues only if one of those processes still runs, because a rollback stops every node. Otherwise it refuses the cluster.
- **Rejected for it:** starting a new chain. A standby follows a new chain on top of its logs and key stores, so it would join the histories instead.
  A random id for each term in a shard's state would refuse fewer clusters, but changes the state log, and protects no cluster of version 4.
- **Not covered:** a rollback directly after a manifest of 0.4.0, which has no checksums. Only the terms are compared then.
- **Cost:** one round trip and about 500 bytes for each point. A failover of the metadata leader repeats the running round.
  A backup needs a new URL if the named nodes all restart during an outage of the archiver that exceeds a shard's retention, even without a rollback.
- **Test:** in `BackupContinuityTest`, `refusesAClusterOnlyIfItWasRolledBack`, `refusesARolledBackClusterInANewChain`, `refusesARolledBackClusterAfterALongOutageOfTheArchiver` and `continuesAfterALongOutageOfTheArchiverIfOneNodeHasKeptRunning`.
