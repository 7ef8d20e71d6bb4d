# A lost topic's only complete replica was deleted

- **Found by:** an independent reviewer of [an earlier fix](recover-deletes-unknown-newer-replica.md).
- **Showed:** a topic was created in the lost interval and moved to a broker that no survivor knew. `__recovered-1` was placed by an outdated replica and got no leader, and the returning broker deleted its replica.
- **Cause:** only partitions that the surviving metadata knew stayed unlocated without a majority of their voters.
- **Fix:** every partition that a recovery places does.
- **Test:** `MetadataRecoveryTest.keepsUnknownBrokersReplicaOfALostTopicDespiteAnOutdatedSurvivor`.
