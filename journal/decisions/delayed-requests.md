# Delayed and repeated requests

## Problem

At ee0c07c a broker that resumed after a pause executed what was in its sockets. A `DeleteTopics` that had
timed out deleted the recreated topic, and an abandoned `InitProducerId` fenced its own retry. Native admin
requests, offset commits, group deletions and static joins had the same defect: their timeouts were
relative, or absent.

The rule that fixes all of them: a request may overwrite only changes made before some moment at which its
sender was provably still waiting.

## Options

These were compared by reasoning; only the chosen ones were built.

| Option | Result |
|---|---|
| An absolute deadline | Needs correct clocks, and Kafka's requests carry none |
| Drop requests of closed connections | The close is behind the request in the stream. Kept as an addition |
| Delete by topic id | The broker resolves the name after the delay, and finds the new id. Covers one API |
| Refuse every Kafka request once | Sound, but admin clients other than Java's do not all retry. Chosen for `InitProducerId` of an existing id, which producers do retry |
| The native client sends a version that it knows | Chosen. A conflict returns the current version, and a caller that still waits repeats. Opens name the epoch that they replace |
| A Kafka request is dated by its connection's previous response | Chosen. It costs a retry only if another connection changed the same resource meanwhile |

The last option alone would fail a common script: a librdkafka admin client connects, a consumer commits,
and the admin client deletes the group. Such clients get a 500 ms wait for their close instead of an error,
and are then dated by arrival. Arrival means nothing after a pause of the broker, so then they are refused.

Changes are tracked per leadership and are not replicated, so no stored format changed. A new leader treats
everything as changed at the last admin entry, or at the loading of the group coordinator.

A Kafka request with several topics is checked as a whole first. Otherwise its repetition would report
`UNKNOWN_TOPIC_OR_PARTITION` for the topics that the first attempt had deleted.

Costs: one more round trip to the metadata leader per Kafka admin request; one more round trip to the shard
per open of an existing id, plus `retry.backoff.ms` for Kafka producers. Commits send nothing more.

## Single-use transactional ids

An open epoch is on every shard's heap, so the limit of 100,000 stays. Closing an epoch is safe, because its
owner reopens, but it aborts an open transaction, which for Flink loses a checkpoint.

Evicting the least recently used epochs needs a sort on each shard, and the shards disagree about the
cutoff. Instead the idle timeout is a function of the occupancy, which every shard knows: it falls
geometrically from one hour at 80% to 5 s at 100%. An epoch with an undecided transaction that a partition has
asked about is spared, and a new leader waits 10 s for those inquiries. If all of a transaction's partitions are
offline during and after a shard's election while the table is nearly full, it can still be aborted.

The reproduction opened 105,000 ids with no error, and the restarted producer opened.

## What the simulator's new parts found

Kafka-protocol clients run in half of the seeds, and a lasting partial failure in 30%. These runs had one in
every seed.

| Seeds | Failed | Cause | Change |
|---|---|---|---|
| 250 | 24 | a producer could not commit or open across a failed link to one node | the gateway, built for other reasons |
| | 2 | the test's consumer waited 200 ms between fetches | it fetches at once, as the Java consumer does |
| 200 | 2 | a slow broker without partitions is measured by no peer, and stayed a Kafka transaction coordinator | coordinators are chosen among partition leaders, and a demoted one redirects |
| 500 | 1 | a consumer kept asking a slow, demoted broker for metadata | such a broker is no longer listed, and the test's client asks only listed brokers |
| | 1 | the check gave a new consumer 10 s for a backlog of any size. It was advancing, through 2 KiB segments on a node with 21 ms per task | the limit applies to each advance in each partition, as in the history check. This is weaker for backlogs; the running consumer keeps 10 s per checkout |
| 500 | 1 | a stalled event loop without partitions was probed by nobody, but accepted Kafka connections | a broker is demoted when one loop stops reporting |
| 700 | 0 | | |
