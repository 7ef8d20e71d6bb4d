# A rejoining broker aborted the transactions of running producers

- **Found by:** an independent tester who checked recorded histories.
- **Showed:** a broker was isolated for 6 s. Directly after it rejoined, the 6 of 18 open transactions on its former partitions were `ABORTED` as `PRODUCER_LOST`.
- **Cause:** the deposed leader had heard no ping for 2 s, and the shard obeyed its request once the network had recovered.
- **Fix:** `TransactionMonitor` reports no lost producer while its leader is cut off from the other replicas, or within 2 s afterwards. [A rejoining majority](rejoining-majority-aborts-live-transactions.md) can need longer.
- **Cost:** a crashed producer's transaction on such a partition aborts 2 s after the quorum returns, or at its timeout if that is earlier.
- **Test:** `ProducerLivenessTest.commitsAfterAnIsolatedLeaderHasRejoined`.
