# An import dropped the records of a committed transaction that was deferred

- **Found by:** an independent tester of the recovery, with [this script](../../reproductions/import-drops-committed-deferred-records/README.md).
- **Showed:** `__recovered-1` lacked a record whose commit marker was in another partition. The plan listed its transaction as dropped, without its record keys.
- **Cause:** an import ended its logs like a partition that continues, which drops deferred transactions because readers may have got a lost copy. The search for markers skipped them too.
- **Fix:** an import treats a deferred transaction like an open one. The inspection returns its writes, and the plan appends their copies before the commit marker. Without a marker, the plan lists the records, and the shard decides.
- **Rejected:** leaving every deferred transaction to its shard needs no copies in the plan. But the earlier recovery may have lost that commit, and the shard would then abort it.
- **Cost:** a summary holds the deferred writes of the transactions that it was searched for, and the plan those that committed.
- **Tests:** in `MetadataRecoveryTest`, the deferred cases of `deliversTheRecordsOfAnImportedBrokerWhoseCommitMarkerIsInAnotherPartition` and `listsTheRecordsOfAnImportedBrokerWhoseCommitTheEarlierRecoveryAborted`.
