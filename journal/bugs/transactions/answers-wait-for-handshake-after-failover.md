# After a shard's failover, some answers waited for a handshake

- **Found by:** a reviewer of [a changed test](../tests/changed-tests.md), whose setup had hidden the delay.
- **Showed:** `ShardFailoverTest.backlogOfAFailoverNeedsNoFurtherRoundTrip` needed a further round trip with 12 of 20 seeds, and `pendingCommitSharesTheQuorumRoundOfTheFirstEntry` with 9.
- **Cause:** a shard answers on the connections that carry votes. A gateway's event loop that had cast no vote was unknown to the new leader, which first had to connect to it.
- **Fix:** an event loop with producers sends an empty batch of votes whenever a shard's leader or candidate changes, as the other loops send their votes. Its connection is already open.
- **Rejected:** connecting every controller to every event loop in advance, which doubles a controller's connections; and using any accepted connection, since probes and startup checks have a node's identity too.
- **Cost:** one message per such event loop and change. Controllers of release 0.4 accept it.
- **Open:** without a failover, a shard's first answer to such a loop still waits once, and `BrokerFailoverTest` then counts two more hops with 4 of 12 seeds. Sending the batch for a loop's first producer too removed those failures.
  It was left out because it shifts the random numbers of every simulation, and `PartitionLeadershipTest.replacesBrokerWhoseCpuBecomesSlowerUnderAnUnchangedLoad` fails with 12 of 16 seeds even without it.
  That test's broker is slow but not always saturated, and in 3 of 8 seeds it was never demoted.
- **Test:** `ShardFailoverTest`, whose setup no longer opens connections. It passes with 40 of 40 seeds.
