# An elected shard leader commits an expired key a second time

- **Found by:** an independent tester of the idempotency keys.
- **Showed:** only the leader had `key.retention.ms`. All controllers crashed just after a follower had dropped its expired keys. That follower was elected with its former setting, and committed a dated retry again.
- **Cause:** the store drops tables durably before the commit index of the horizon's entry is durable. After the restart, that entry is in the unapplied tail. `ElectedLeader` decided commits before applying the tail, and compared the key's age with the applied horizon, which was 0.
- **Fix:** while the tail has a later key horizon than the state, a commit with a creation time waits for the term's first commit. Lookups and resolutions already did. A commit without a creation time never depends on the horizon. The same rule covers keys that a full follower dropped by its leader's horizon, because an elected replica has that entry too.
- **Cost:** with a key retention, dated commits take one more round of replication after a shard's failover.
- **Test:** `KeyRetentionTest.leaderThatInheritsTheKeyHorizonRefusesAnExpiredKey`. Its first version passed without the fix, because the store's read ended after the first commit; it now delays replication.
