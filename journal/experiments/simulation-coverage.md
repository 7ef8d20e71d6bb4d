# Seeds, coverage and planted bugs before release 0.4

## Seeds and coverage

Run with `verdict simulate` on JDK 25. [The list of bugs](../bugs/tests/bugs-found-by-simulation.md) gives the
seeds per commit, and explains each failure.

| Commits | Seeds | Simulated hours | Committed checkouts | Failed seeds |
|---|---|---|---|---|
| e111bc6 | 100,000, from 40000000 | 2,200 | 91 million | 9 |
| f6a6a6c | 22,500, between 41000000 and 41030000 | 494 | 20 million | 5 |

No failure was a lost transaction or a wrong outcome. Two were errors in the checks, and two were delays that f6a6a6c fixes. Of the other ten:

- In seven, a node that became slow seconds after a peer's demotion kept its leaderships. That is [fixed, except under load or if both coincide](../bugs/cluster/slow-successor.md).
- In two, a burst of resolutions took over 10 s. That is [fixed](../bugs/resources/resolution-burst.md).
- In one, a deposed leader refused a valid batch with `OUT_OF_ORDER_SEQUENCE_NUMBER`. That is [fixed](../bugs/kafka-clients/deposed-leader-refuses-valid-batch.md).

At fcacbb7, all 88 planted bugs were caught. The seeds of `isolated-leader-keeps-its-consumers` and `new-metadata-leader-forgets-operations` were stopped after about 300 without a failure; `KafkaRedirectionTest` and `DelayedRequestTest` caught those two.

Coverage by part of an earlier run, measured with the JaCoCo agent:

| Package | Lines | Branches |
|---|---|---|
| `server.raft` | 99% | 93% |
| `protocol.cluster` | 98% | 93% |
| `server.identity` | 96% | 93% |
| `server.wal` | 94% | 85% |
| `server.controller` | 91% | 85% |
| `server.coordinator` (includes the RocksDB store) | 83% | 78% |
| `server.broker` (includes Kafka producers' writes) | 83% | 73% |
| `client` (includes the blocking calls) | 74% | 71% |

## The check that caught each planted bug

These bugs have no `Test:` line, so seeds catch them. The first failing seed was below 1,000. That seed, and the check that fails first, vary between commits.

| Bug | Caught by |
|---|---|
| `aborted-attempt-is-reported-for-key` | history: `CHANGED_ANSWER` |
| `appointee-keeps-its-own-log` | server invariant: conflict with a committed entry |
| `begin-ignores-quorum-loss` | history: `MISSING_REFUSAL` |
| `checkpoint-does-not-flush-key-store` | node halts: the store is behind its snapshot |
| `checkpoint-does-not-sync-segments` | no commit after the faults |
| `chunk-drops-its-successor` | history: `LOST_TRANSACTION` |
| `commit-is-answered-before-replication` | an outcome changed |
| `commit-overtakes-pending-deferral` | server invariant: deferral of a served transaction |
| `commit-precedes-last-acknowledgement` | a commit result lacks a position |
| `commit-precedes-last-vote` | history: `WRONG_OFFSET` |
| `compaction-ignores-tombstones` | the compacted topic differs from its expected values |
| `decision-ignores-pending-epoch-change` | server invariant: decision outside an open epoch |
| `delayed-deletion-is-unconditional` | a request undid a topic's creation |
| `delayed-offset-commit-is-applied` | a request lowered the committed offset |
| `delayed-open-fences-its-retry` | a Kafka producer was fenced without a replacement |
| `duplicate-batch-has-no-offset` | a repeated batch got another offset |
| `duplicate-is-acknowledged-before-original` | history: `LOST_TRANSACTION` |
| `evidence-ignores-uncommitted-entries` | history: `WRONG_OFFSET` |
| `evidence-needs-no-majority` | history: `WRONG_OFFSET` |
| `expired-key-handle-is-aborted` | history: `CHANGED_ANSWER` |
| `follower-acknowledges-before-fsync` | replicas do not converge |
| `follower-commits-unmatched-entries` | server invariant: conflict with a committed entry |
| `follower-withholds-deferral-marks` | history: `WRONG_OFFSET` |
| `isolated-leader-keeps-its-consumers` | a time limit during a partial failure |
| `kafka-request-is-dated-by-arrival` | a request lowered a setting |
| `key-filter-ignores-pending-keys` | history |
| `key-handle-answer-is-not-retained` | a resolved key handle expired |
| `key-read-misses-pending-keys` | history: `CHANGED_ANSWER` |
| `keys-expire-early` | a committed key was not found |
| `late-write-escapes-abort` | history: `ABORTED_READ` |
| `leader-counts-its-unsynced-entries` | replicas diverged |
| `new-leader-ignores-open-transactions` | readers do not reach the end |
| `new-metadata-leader-forgets-operations` | a request lowered a setting |
| `old-disk-is-not-detected` | replicas do not converge |
| `open-returns-before-propagation` | history: `FENCED_COMMIT` |
| `partition-never-aborts` | readers do not reach the end |
| `producer-ignores-mark-horizon` | history: `WRONG_OFFSET` |
| `reopen-has-no-epoch-check` | history: `FENCED_COMMIT` |
| `repeated-vote-is-counted-twice` | history: `PARTIAL_TRANSACTION` |
| `resolve-is-not-logged` | an outcome changed |
| `reused-sequence-is-a-duplicate` | a reused sequence was acknowledged |
| `snapshot-omits-open-transactions` | history: `LOST_TRANSACTION` |
| `two-votes-in-one-term` | server invariant: two leaders in one term |
| `vote-ignores-log` | server invariant: conflict with a committed entry |
| `voting-commit-is-aborted-locally` | history: `CHANGED_ANSWER` |
| `wal-frame-is-not-synced` | handles do not resolve after the power loss |
| `write-passes-its-deferred-predecessor` | history: `FLUSH_ORDER` |
| `write-passes-on-old-evidence` | history: `REAL_TIME_ORDER` |

## Details of a seed

Nodes have 1 to 3 event loops, and in half of the seeds one or two cores. In some seeds keys and idle producers expire within the run, and 30% replace and delete the keys of a compacted topic.
The faults last until 30 transactions have committed. In 15% of the seeds they come one at a time and last 12 to 25 s.
After them, a follower may lag by 1 s during a compaction pass, and must have no lag within another 25 s.
The last client resolves every handle without a final answer, and a fifth of the others.

### Kafka-protocol clients

These clients are models of Kafka's own, and exchange real requests with the nodes' Kafka layer. The network
holds up to 15% of the producers' and the admin client's requests for 1 to 12 s. The clients abandon a
request after 1 to 4 s, so it can arrive after its repetition.

| Client | What it does | Additional check |
|---|---|---|
| Idempotent producer | writes, repeats batches and reuses sequences | A repeated batch gets its original offset, and a reused sequence is refused. |
| Transactional producer | commits, aborts, and starts its replacement | It is not fenced before its replacement starts. |
| Consumer | fetches with sessions; asks for metadata only after an error | It gets no fatal error. |
| Admin client, also native | recreates a topic; raises a setting and a committed offset | No delayed request undoes a later one. |

### Partial failures

In a partial failure, a node stays up but works badly. One of the following lasts for at least 15 s, on an otherwise idle cluster:

- a failed link, one-way or both ways: between two nodes, a node and all others, or a node and the native clients;
- a stalled event loop or worker;
- a stalled kind of operation: file reads, writes, syncs or directory changes; store reads, writes or flushes;
- a node that sends up to 3 s late, or runs each task up to 1 s late.

| Operation during the failure | Limit |
|---|---|
| Open a producer; commit on all partitions, from a new and a running producer | 10 s each |
| Resolve a handle and a key | 10 s |
| Deliver a commit to a Kafka consumer; read the backlog with a new one, or, while a node is slow, advance it in each partition | 10 s each |
| Initialize a Kafka producer and commit | 20 s |

Kafka clients meet these limits with a request timeout of at most 4 s; the default of 30 s [can exceed them](../bugs/kafka-clients/consumer-waits-for-paused-broker.md). The simulation does not test a Kafka client
that cannot reach a healthy leader, because Kafka's protocol has no other path.
