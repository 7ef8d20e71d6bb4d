# A waiting commit timed out a heartbeat, and its repetition undid a transaction's offset

Release 0.4.0 [replaces this mechanism](../../decisions/offset-commits.md). The rest describes release 0.3.0.

- **Found by:** an independent reviewer of the fixes for offset commits.
- **Showed:** a librdkafka member with `group.protocol=consumer` committed offset 2 asynchronously, and then 100 in a transaction that stayed open for 2 s. The group ended at 2.
- **Cause:** the commit waited for up to 2.5 s, and a heartbeat behind it. librdkafka's timeout for that is the heartbeat interval, which was 1 s. It repeated the commit on a new connection.
- **Fix:** librdkafka gets Kafka's default interval, 5 s.
- **Cost:** its KIP-848 rebalances take as long as with Kafka. With `timing` settings that double the wait, the bug remains.
- **Test:** `PipelinedCommitTest.librdkafkasHeartbeatIntervalExceedsTheLongestWaitOfACommit`.
