# A commit was aborted while its partitions were offline

An independent tester of the clients and connectors restarted a cluster between a Flink checkpoint and its commit, with two brokers
10 s late. The job finished without that checkpoint's records.

## Cause

EndTxn names no partitions, so the shard held a commit until a partition had inquired, and aborted it after 3 s. Inquiries are only in
the leader's memory, and an offline partition sends none. The same silence was taken as evidence by the idle timeout, the producer
limit, the check for deleted topics and `txn latest`.

## Fix

A partition leader registers each new stock batch with the shard before it appends it, and the shard logs each partition's first
registration (`TransactionRegistry`). The verification that precedes transactional offsets is logged too. For an epoch that was opened
in cluster version 3, the log therefore proves whether a transaction has writes, and only that proof aborts a held commit. For an older
epoch the commit stays undecided, and the client repeats it until a partition inquires.

| Rejected | Why |
|---|---|
| Abort once every partition has a leader | One unrelated offline partition would block the abort |
| Commit a repeated EndTxn without evidence | It fixes only this symptom, and lets more commits beat a topic's deletion |

## Cost

Each stock transactional batch waits for a round trip to the shard with confirmed leadership. A partition's first one also waits for a
state-log fsync, and all of them wait during a shard's election. Native commits are unchanged. The latency was not measured.
There are two new state records, a snapshot version and four messages, all of version 3.

## Tests

`RegisteredTransactionTest.commitsAfterAnElectionWithoutAnyInquiry`, `KafkaEpochTest.heldCommitOfAnUntrackedEpochStaysUndecided`.
