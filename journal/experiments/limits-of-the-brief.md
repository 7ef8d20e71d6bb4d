# Where the documents promise less than the brief

A review of release 0.2.0's manual found these caveats. The states are those of 0.3.0, and come from reading, unless a linked account says otherwise.

## Three answers within 10 s

| Caveat | State |
|---|---|
| A stock producer has no third answer or handle | Inherent: EndTxn has no field for one, and the client owns its timeouts. One [fatal librdkafka error](../bugs/kafka-clients/librdkafka-unknown-outcome.md) is open |
| A paused client or HTTP node answers late | Inherent: a process that does not run cannot return. The check now [excuses only the pause itself](../bugs/tests/changed-tests.md). Late answers on a saturated machine are [open](../bugs/resources/late-answers-without-cpu.md) |
| `UNKNOWN` may lack a handle over HTTP and from `txn commit --key` | [Fixed](../bugs/transactions/unknown-without-handle.md) once the key and the cluster id are known. Otherwise the key resolves instead |
| `VerdictKafkaProducer` waits for `max.block.ms`; a Spring listener has no timeout | The first is Kafka's contract for that interface, and `max.block.ms=9000` meets the brief. The second is inherent: Spring redelivers after any exception |
| Late answers and failed checkouts with controllers short of CPU | The collapse is [fixed in simulation](../bugs/resources/election-collapse.md). Open: `UNKNOWN` outcomes, which lower admission limits did not remove. [Three shorter repetitions](cost-of-the-fixes.md#elections-with-too-little-cpu) of the run had none, but later ones with less CPU had [late answers](../bugs/resources/late-answers-without-cpu.md) |

## A final answer within 10 s, which never changes

| Caveat | State |
|---|---|
| Resolutions above a shard's capacity; two seeds with a burst | The burst is [fixed](../bugs/resources/resolution-burst.md). A sustained excess is inherent: each undecided handle needs a durable record |
| Without brokers, a new client needs a controller's address; another principal needs an ACL | Inherent: a majority without a known address is not reachable, and a resolution can abort another's transaction |
| A key handle can be `EXPIRED` | Inherent once the operator sets a retention: a deleted key cannot be told from an unused one. The default deletes none |
| `txn latest` covers one epoch, needs every partition's leader, and can miss an open transaction | The last is [fixed](../bugs/transactions/txn-latest-reports-unwritten-commit.md). The others are [known issues](../bugs/transactions/txn-latest-limits.md) |
| `OUTCOME_LOST` after a restore or recovery | Inherent: a majority's copies are gone, and any other answer could be wrong |
| `ABORTED` for a lost commit after a plain rollback, or `recover` at cluster version 1 | [Fixed if a client is a witness](../bugs/recovery/known-plain-rollback.md), and otherwise inherent: the disks equal those of a restart. Version 1 has no record for a loss, so finish the upgrade |
| An expired or lost key commits again without its creation time; MirrorMaker copies no keys | Fixed for a loss, which refuses such keys until it is acknowledged. Inherent for expiry, as above. Inherent for MirrorMaker: Kafka has no key store to copy into, and between two Verdict clusters an asynchronous copy lets both commit a key before either hears of the other |
| An external call is at most once | Inherent: a death just before the call and one just after it leave the same state |

## Durable, atomic and ordered

| Caveat | State |
|---|---|
| Honest fsync, a surviving majority, and a witness for an old disk | Inherent: without them no evidence exists. Open: [the last unwitnessed second](../bugs/recovery/unwitnessed-rollback.md), which needs a second fsync before each acknowledgement, and [two returning copies](../bugs/recovery/old-copy-discards-a-current-disk.md) |
| After `recover`, a commit may lack records, and the audit can miss that | The loss is inherent. The audit is [open](../bugs/recovery/audit-misses-lost-records.md): it needs each decision to list its partitions |
| Partitions become readable at different times; retention can remove part of a transaction | Inherent: a consumer fetches from each leader separately, and retention, compaction and deletion are requested per partition |
| A stock commit can be partial with `kafka.end.txn.retry=false`, unawaited batches or another `socket.max.fails` | Late batches are [fixed](../bugs/transactions/late-batch-visible-after-fencing.md). The others need a changed default, and are then inherent: no request says how many batches a transaction has |
| Retried and deferred transactions move; concurrent HTTP requests have no order; a restore reuses offsets | The first two keep one order per partition for all consumers, as the brief asks. The last is [fixed](../bugs/recovery/restore-reuses-offsets.md), except for a lost topic that is created again |
| A forgotten idempotent producer duplicates or reorders | Reordering is [fixed](../bugs/kafka-clients/first-batch-overtaken-and-lost.md). The duplicate is [inherent in a bounded table](../bugs/kafka-clients/forgotten-producer-duplicates.md) |

## Fencing, timeouts and refusals

| Caveat | State |
|---|---|
| Fencing counts from the open's return; earlier commits appear later; a fenced batch is acknowledged | The batch is [refused now](../bugs/transactions/late-batch-visible-after-fencing.md). The rest is inherent: nobody can observe the bump before the return, and hiding an earlier commit would change its answer |
| A timeout counts only with quorums | Inherent: an abort needs the shard's majority, and a read needs the partition's. A [rebuild](../bugs/cluster/rebuild-stalls-partitions.md) prolongs that, which is open. So is [an outage that counts](../bugs/transactions/outage-counts-towards-native-timeout.md) towards a native timeout |
| A stock timeout is rounded up, and counts from each partition's first record | Inherent for the first record, since Kafka's begin sends nothing. No partition's readers wait longer for it. Rounding adds under 1 s, which is within the 15 s |
| Few inquiries reach a shard with a backlog; a consumer waits for a paused broker | Inquiries that ask for an abort are exempt from that limit, and [follow the shard's capacity](../bugs/resources/election-collapse.md). The consumer's wait is [inherent](../bugs/kafka-clients/consumer-waits-for-paused-broker.md) |
| Refusals start after up to 2.4 s | Inherent in kind: silence proves a loss only after a timeout. A shorter one would refuse during the brief's stalls and elections |
| A keyed refusal is `UNKNOWN`; stock clients wait | Inherent: another instance may have committed the key, and a stock client repeats retriable errors by itself |
| Without a partition's majority, a transaction is admitted and then aborts | Inherent for `beginTransaction`, which does not know its partitions |

## Scale

| Caveat | State |
|---|---|
| Permanent keys need 125 GB a day | Growth is inherent in exact, permanent keys. Open: a measurement with filters beyond the page cache |
| A stock Java producer commits under 10 times a second; 200 brokers have not passed | The first is the client's default backoff, and `retry.backoff.ms` changes it. The second is beyond the brief's 60 brokers, and open: its [likely cause](../bugs/resources/election-collapse.md) is fixed, but the run was not repeated |
| Elections halved the stand-in's throughput | [Three runs](cost-of-the-fixes.md#elections-with-too-little-cpu) on 27 cores kept the full rate. With less CPU it is [open](../bugs/resources/election-collapse.md#open) |
| The 120,000 pending commits are tested in simulated time | Open: real producers refuse the excess, so a real test needs a client without admission control |

## Contradictions within the manual

The same review found fourteen. These states come from reading today's pages.

| Subject | State |
|---|---|
| An answer never changes, but a plain rollback changes it | A [known issue](../bugs/recovery/known-plain-rollback.md), which the guarantees name |
| `UNKNOWN` always has a handle, or usually | [Narrowed](../bugs/transactions/unknown-without-handle.md); the rest is a known issue |
| The time limits on saturated controllers | A [known issue](../bugs/resources/election-collapse.md). The README names the failed runs |
| The assumptions about delayed Kafka requests | A known issue, which the guarantees name |
| A dead producer's pending offsets | The stronger statement holds: about 2 s |
| A refusal is immediate, but the checks allowed more | Both checks start at 2.4 s. They allow 1 s and 0.5 s for the recorder's own pauses |
| A damaged write-ahead log or checkpoint | The stronger statement holds: the node rejoins |
| `OUT_OF_ORDER_SEQUENCE_NUMBER` from a deposed leader | [Fixed](../bugs/kafka-clients/deposed-leader-refuses-valid-batch.md) |
| An old disk needs a witness; 200 ms for a paused node | The weaker statements hold, and the other pages now give or link the conditions |
| Three times for a stalled disk; connections to controllers; librdkafka at cluster version 1; `commit.timeout.ms=9500` | Omissions, which the pages now fill in |
