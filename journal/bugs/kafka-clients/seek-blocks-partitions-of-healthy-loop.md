# After a seek, one stalled event loop blocked a consumer's other partitions

- **Found by:** an independent tester of the stock clients.
- **Showed:** one of a broker's two loops stalled, and its partitions had no other replica. Consumers that then sought in all partitions received no record for 40 s.
- **Cause:** a response waits for the first update of every new watch, because it needs the partition's offsets. The stalled loop never sent one.
  A stalled disk did the same to a session that had been idle, since its first updates wait for their disk reads.
- **Fix:** a partition gets `NOT_LEADER_OR_FOLLOWER` if `LoopWatchdog` shows that its loop has stalled for 500 ms, whether its watch is starting or about to start. So no tasks accumulate for that loop either.
  After 5 s, a watch that waits for its first disk read is replaced by one that reports the offsets at once.
- **Rejected:** answering every expired fetch at once. A fetch with a wait of 0 ms is expired on arrival, and a full response would have to report errors for healthy partitions.
- **Cost:** such a fetch can exceed its `fetch.max.wait.ms` by those times. While the loop is stalled, its consumers refresh their metadata repeatedly.
- **Tests:** `FetchSessionTest.startsThePartitionsOfARunningLoopBesideAStalledOne` and `givesASlowConsumerCachedRecordsWhileDiskReadsStall`.
