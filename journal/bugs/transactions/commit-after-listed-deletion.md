# A commit succeeded after a listing had omitted its deleted topic

- **Found by:** an independent tester of [the first deletion barrier](commit-beats-topic-deletion.md), in 3 of 3 runs on real processes.
- **Showed:** a stock commit succeeded between a `listTopics` without the topic and the deletion's response. In the simulator a native commit did too.
- **Cause:** the shards were told of a deletion only after it was visible. Until then a shard leader relied on its own node's metadata, which may lag.

**Fix.** The order is reversed. Every shard logs the topic's partitions (`DeletionMarks`) before the metadata leader appends the deletion (`DeletionBarrier`).
A shard refuses each later commit with a marked partition, stock or native, whenever it wrote there. The marks are in the snapshot, so later leaders have them.

A deletion can fail after some shards have marked it, or be lost in a recovery. So a shard leader asks the metadata leader about marked partitions that still exist,
and removes the marks of those that are not being deleted (`DeletionMarker`). It ignores an answer if a new mark has arrived since its question.

**Cost.**

- A deletion waits for one record in every shard. While a shard has no quorum, it times out without effect. Other admin requests pass it, except a creation of the same name.
- Transactions that write to the topic abort from the mark on, even if the deletion then fails. That ends within about a second of the request's timeout.
- Two more messages, two state-log records and a snapshot field, all of cluster version 3. Lower versions check only the shard leader's metadata.

**Tests:** `DeletionBarrierTest`, and the planted bug `deletion-precedes-its-marks`. On real processes whose controllers were paused in turn for 250 ms,
5 of 254 such commits succeeded before the fix, and none of 276 after it.
