# How brokers answer each Kafka client

A user of a stock client needs to know which errors to handle, and [the manual](../../docs/kafka-compatibility.md) says that. This entry has the exact rules behind those errors in release 0.4.0, for someone who changes the Kafka adapter. Most of them work around a behavior of one client library.

## Consumers

- Aborted records never leave the broker, and leave gaps in the offsets. A control batch moves a consumer past a gap at the end of a response. Markers take no offset.
- A fetch between the last stable offset and the log end waits. A fetch above the log end is out of range once a majority has confirmed the leader.
- When any broker fails or is [demoted](../../docs/operations.md#a-slow-or-paused-broker), each consumer gets one retriable `NOT_LEADER_OR_FOLLOWER` per topic from the others. It then refreshes its metadata instead of waiting `request.timeout.ms` for a paused or silent broker. librdkafka pauses that one partition for its `fetch.error.backoff.ms`. Metadata answers wait for up to 500 ms while the rest of that broker's rack does not answer, so that one refresh omits the whole rack. A Java consumer's refresh that no recent change explains waits for up to 100 ms, at most once in 30 s per connection, because it probably follows a broker's exit. The Java client may still ask a silent broker to which it has an idle connection, so a broker closes a Java consumer's connection 5 to 10 s after that consumer's last partition has moved away. A consumer whose partitions are all on silent brokers gets no such error and waits, as on Kafka, so lower its `request.timeout.ms` from the default of 30 s. A new topic's leaders alternate between the racks without a period, so that the usual assignors give a member leaders in several racks. Requests to a paused group coordinator, and those of a stock producer, wait in the same way.
- When a broker loses its connection to a peer, it delays Metadata responses for up to 500 ms, until the peer's partitions have new leaders.
- A broker that is cut off from a partition's other replicas refuses fetches after 1.5 s, and reports an offset only after a majority has confirmed it as the leader. If it reaches no controller either, it names no leader or coordinator and closes the connection, so that the client asks another broker.
- While no broker is alive, a controller lists none, and closes librdkafka's connection 1 s later so that it asks again.
- The log start offset never goes back, because it advances only once a majority has stored the deletion. A leader frees its disk space first, so a fetch of the deleted records waits until then. That log entry restarts the age of the last segment, so an idle topic can keep records for up to twice `retention.ms`.
- A waiting fetch is answered early when a request of another kind is queued behind it.

## Consumer groups

- Each partition keeps its latest records, and about 128 MiB of log.
- A new coordinator continues a silent member's session instead of restarting it. A member that dies, or whose `LeaveGroup` is lost, still blocks its partitions for its session timeout, 45 s by default. Give classic consumers a shorter `session.timeout.ms`, such as 8 s, if that is too long.
- When librdkafka fetches the offsets of named partitions during a change of coordinator, it gets `KAFKA_STORAGE_ERROR`, because its consumer does not retry after `NOT_COORDINATOR`. Its admin client crashes on either error before version 2.17, whether or not it names partitions.
- A list of groups is complete or has the error `COORDINATOR_LOAD_IN_PROGRESS`, with [one exception](../../docs/kafka-compatibility.md#limits-of-stock-clients). Every client gets that error while a partition of `__consumer_offsets` has no leader, and the Java client retries it. librdkafka and kafkajs also get it for 10 s after a coordinator moves or a broker starts, and librdkafka once more on an older connection: repeat the call. Other non-Java clients can get a group twice in that time. So can librdkafka's deprecated `list_groups`, for 5 minutes on an older connection. It also hides a single broker's error: use `list_consumer_groups`.
- KIP-848 members send a heartbeat every second. All other timeouts are Kafka's defaults. A static member may repeat its join, and librdkafka's incomplete join gets `FENCED_MEMBER_EPOCH` instead of a fatal error.

## Offsets in transactions

`sendOffsetsToTransaction` works in the Java producer and in the [native client](../../docs/client-guide.md#consume-transform-produce). Offsets from a member that has lost its generation or its partitions are refused. No consumer starts before a committed transaction, at any isolation level. Until the offsets partition knows the outcome, a client that asks for stable offsets gets `UNSTABLE_OFFSET_COMMIT` and retries. Any other client, such as kafkajs or `kafka-consumer-groups`, waits up to 2 s for the transactions that were open at its request, and then gets the same error. A Java client gets `COORDINATOR_LOAD_IN_PROGRESS` instead, which its admin client retries.

When a librdkafka member of a classic group loses its membership and rejoins, its first transaction for each partition gets `ILLEGAL_GENERATION`, until it resubscribes or `max.poll.interval.ms` and its session timeout have passed. A restarted consumer is not affected.

With `group.protocol=consumer`, every join gets a new member epoch, so the offsets of an earlier membership are refused. Each partition must be assigned to the member or be pending revocation. After a fenced member rejoins, its first transaction for each partition must follow a fetch of that offset under its member id, and advance a fetched offset. Otherwise that transaction gets `ILLEGAL_GENERATION` (`CommitFailedException` in Java): abort, and continue from the group's offsets. The same holds for a Java member that leaves, rejoins and fetches the offset of a partition that it does not own.

## Idempotent producers

Every write is fsynced on a majority before it is acknowledged, with `acks=1` too. All compression codecs, headers and create timestamps are kept as written. Topics are never created automatically. An idempotent batch that is retried with its sequences is written once, and reports its original offsets, even if the topic's settings would now refuse it. Without a quorum, a write outside a transaction gets retriable errors until `delivery.timeout.ms`. A [demoted](../../docs/operations.md#a-slow-or-paused-broker) broker redirects its transactional producers with `NOT_COORDINATOR`.

A batch with used sequence numbers is a duplicate only if it has the same keys, values and headers as the stored one, and otherwise gets `OUT_OF_ORDER_SEQUENCE_NUMBER`. Kafka compares only the sequence numbers, and only with the last five batches. If the stored batch has been deleted, a retry of the Java client or librdkafka still succeeds, but reports offsets only for the producer's latest batch. Other clients may reuse sequence numbers, so they get the error.

A partition with over 1,000 producers forgets an idle idempotent producer after a day, or [sooner if it has very many](../../docs/limits.md). It then stores the producer's sequences in its log. A later retry, which needs a `delivery.timeout.ms` far above its default, is recognized until that segment is deleted or compacted, provided that its timestamp differs from the broker's clock by over 5 minutes. Otherwise it is written twice. A new producer's first batch with such a timestamp also waits for that search, which reads about 20 bytes for each forgotten producer. A forgotten Java client starts a new epoch by itself, as it does when a topic is recreated. Other clients cannot. So once a partition has forgotten any producer, it accepts any sequence in their first batch, as Kafka does, unless an earlier batch on the same connection is unanswered or must be retried. A gap behind such a batch gets the retriable `NOT_ENOUGH_REPLICAS`. So does the first attempt of any librdkafka batch with a gap outside a transaction, because it may have overtaken a batch to the previous leader. A forgotten librdkafka producer therefore continues only on a retry. On a recreated topic they get `OUT_OF_ORDER_SEQUENCE_NUMBER`, and must be restarted.

## kafkajs, librdkafka and Connect

- A Produce request without topics gets `NOT_LEADER_OR_FOLLOWER`, because kafkajs would count its success for a whole call.
- If the connection to the coordinator was lost before a transaction's first request was logged, and it has written nothing, its abort fails with `INVALID_TXN_STATE`. The broker cannot tell it from an abort of the previous, committed transaction.
- On a new connection, a transaction's first record takes one more request, a commit one more `retry.backoff.ms`, and offsets 500 ms more.
- Recent versions hang in `send_offsets_to_transaction` if their group coordinator leaves the list of brokers. So a topic's metadata lists failed brokers too for librdkafka. The cluster's metadata does not, so call `list_topics()` on an admin client instead of the producer.

Brokers recognize kafkajs by Metadata version 6 on a connection that names no library. Another client of that kind, or one that uses the request versions of Kafka 2.3 without naming its library, may also be served through a proxy, with the same results.

A source task of Kafka Connect or MirrorMaker also stops on that exception. If its producer's `client.id` starts with `connector-producer-`, the default, its writes wait for a quorum instead, and it can be idle for 7 days. So can any stock producer that was initialized before cluster version 3, unless the cluster is near its [producer limit](../../docs/limits.md).

## Delayed requests

| Request | Answer |
|---|---|
| InitProducerId of a new instance, whenever its `transactional.id` exists | `CONCURRENT_TRANSACTIONS`; the repetition on that connection succeeds, one `retry.backoff.ms` later |
| OffsetCommit | see [Offset commits](../../docs/kafka-compatibility.md#offset-commits) |
| A join or leave, and the Java client's other group requests | `COORDINATOR_LOAD_IN_PROGRESS` |
| The Java client's DeleteRecords for a partition that was created since, and always with offset -1 | `LEADER_NOT_AVAILABLE`; the repetition on that connection succeeds. If the partition has grown meanwhile, -1 is performed after 500 ms if the connection is still open; a repetition later than 500 ms is refused again, and that time doubles |
| The Java client's topic, setting, ACL, user and reassignment requests | a disconnection, after which it repeats them |
| Other clients' topic, setting, ACL, user and reassignment requests | `NOT_CONTROLLER`, which librdkafka leaves to the application to repeat. One that arrives within 500 ms of the previous response is treated as in the next row |
| Other clients' DeleteRecords, and deletions of groups or offsets | performed after 500 ms if the connection is still open. If the target changed after the request arrived, or the broker has just been paused: `COORDINATOR_LOAD_IN_PROGRESS`, or `LEADER_NOT_AVAILABLE` for DeleteRecords. With an offset, DeleteRecords also gets that error once if its topic was recreated while the connection was idle. Offset -1 means the high watermark at the arrival |

Waiting 500 ms assumes that a client closes the connection of a request that it abandons, and that the close arrives within that time. A pipelined request relies on the same wait: a change of offsets, a join or leave, or a non-Java client's admin request, waits once if another connection has changed its target since this one opened.

A commit on a connection that is under 500 ms old counts like a transaction's write, because its client may have abandoned the waiting one. If the broker has just been paused, a commit without a membership is refused after any change since the previous response.
