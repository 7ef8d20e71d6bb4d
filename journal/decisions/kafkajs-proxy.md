# One broker is the leader of every partition for kafkajs

**Problem.** kafkajs 2.2.4 keeps a call's responses by broker, and its retry skips each broker that has answered, even if that broker now
leads the failed partition. The call resolves without those records. An [earlier guard](../bugs/kafka-clients/kafkajs-retry-drops-moved-partition.md)
refused or disconnected after a change of leader, and only reduced the losses.

**Decision.** A Metadata response of version 6, on a connection that has named no library, shows one broker as every leader (`ProxySelector`).
Each attempt of a `send` is then one request, whose failure removes its broker from the answered ones. So a call resolves only after a request
with all its records has succeeded, whichever broker crashes. The guard is deleted. The code is in commit 9f6e897c.

| Choice | Reason |
|---|---|
| The proxy forwards one operation per partition, not the request | ACLs, fetch sessions, the order of pipelined batches and the checks of delayed requests stay on the client's own connection. No request is split or merged, and no principal is trusted on the wire |
| Every broker forwards for such a client, even if it is not the proxy | Brokers need not agree, and stale metadata costs nothing |
| An idempotent batch, a read and an offset query follow a new leader for 5 s | kafkajs repeats the whole call after any error, reuses its sequences, and rejoins its group |
| A plain batch is repeated only if it was not started and has no successor | Otherwise a client without retries would get duplicates or another order, so mistaking it for kafkajs would cost more than speed |
| A Produce request without topics is refused | kafkajs sends one to a broker that an earlier attempt selected, or whose id it has confused, and counts its success |
| Memory | The proxy holds a batch within its connection's request budget, and records within its fetch session's. The leader counts each operation against its request budget. Neither adds a batch to a full send buffer |

## Results

One controller and three brokers ran on four shared cores, with 48 producers and two topics of nine partitions. Each version had three runs of each fault: 24 reassignments, a rolling
restart, and a kill of each broker, so also of each proxy. The runs of the two versions overlapped or were interleaved. Kafka 4.4 had one rolling restart and one run with kills.

| Per 1,000 acknowledged records | Lost: 0.3.0 | Proxy | Kafka | Duplicated: 0.3.0 | Proxy | Kafka |
|---|---|---|---|---|---|---|
| One partition, plain | 0 | 0 | 0 | 1.4 | 0.76 | 0.55 |
| One partition, idempotent | 0 | 0 | 0 | 0 | 0 | 0 |
| Three partitions, plain | 1 | 0 | 3.4 | 3 | 2.7 | 4.2 |
| Three partitions, idempotent | 0.54 | 0 | 3.7 | 0 | 0 | 0 |
| Nine partitions, plain | 0.033 | 0 | 3.5 | 2.5 | 3.1 | 8.8 |
| Nine partitions, idempotent | 0.55 | 0 | 3.7 | 0 | 0 | 0.12 |
| Nine partitions, three concurrent calls, plain | 0.23 | 0 | 3 | 3.4 | 4 | 8.5 |
| Nine partitions, three concurrent calls, idempotent | 1.2 | 0 | 4.7 | 0 | 0 | 2.6 |
| Ten records without a key, plain | 1.6 | 0 | 3.6 | 3.8 | 3.7 | 9.2 |
| Ten records without a key, idempotent | 1.8 | 0 | 11 | 0.52 | 0 | 0.069 |
| Two topics, three concurrent calls, plain | 1.1 | 0 | 3 | 3.4 | 3.1 | 4.1 |
| Two topics, three concurrent calls, idempotent | 2 | 0 | 3.9 | 0 | 0 | 1.3 |

In total, 0.3.0 lost 1,030 of 1,270,874 records, the proxy 0 of 2,010,945, and Kafka 953 of 237,843. Of 216 idempotent producers, 128 ended permanently
refused on 0.3.0, and 3 with the proxy. A consumer that ran throughout missed nothing, and joined its group 178 and 32 times.

Plain calls duplicate slightly more than before in two rows, because one failed partition repeats the whole call. An idempotent producer still gets
`OUT_OF_ORDER_SEQUENCE_NUMBER` if its proxy dies during a call whose retry has other contents: records without a key, or concurrent calls.

With each broker paused for 5 s, 0.3.0 lost 149 of 185,408 records in one run, and the proxy 0 of 538,677 in three. An earlier run with the proxy was void: its checker counted
deliveries, and stopped early after kafkajs had delivered about 105,000 records twice. That run's other consumer had every acknowledged record. The cause of the redelivery was not found, and it did not
recur in the checker, which now follows offsets. The consumer that runs through the pauses gets up to 5,000 records again when it rejoins.
Nine consumers on each of releases 0.4.0 and 0.5.0 later read 210,000 records through six such pauses. None missed a record, and none got more than 289 twice.

**Cost**, in three alternating runs with one consumer of nine partitions:

| | 0.3.0 | Proxy |
|---|---|---|
| From `send` to the consumer, median | 3.5, 2.7, 3.1 ms | 3.6, 3.6, 3.5 ms |
| The same, 99th percentile | 6.8, 5.2, 5.3 ms | 8.4, 9.6, 7.2 ms |
| Reading 270 MB | 656, 620, 639 MB/s | 333, 339, 288 MB/s |
| The brokers' CPU time for that | 0.64, 0.77, 0.66 s | 1.90, 2.07, 2.10 s |
| The brokers' CPU with 300 idle partitions | 11, 21, 19% of a core | 12, 13, 13% |

A client's whole traffic passes through one broker, and its admin client sees that broker as every leader.

## What remains

`sendBatch` reads the metadata once per topic, and awaits a connection in between. If a concurrent call learns of another proxy during that wait, the call has two requests.
If the first then fails, the retry skips the new proxy. A script that delayed the connection, restarted the preferred broker and then reset the connection made the call resolve
without its first topic. The runs above did not reach it in 522,246 records of such calls. The new proxy receives the same request as from a `send`, so the remedy is one topic per call.

| Rejected, by reading kafkajs | Why |
|---|---|
| A constant, additional node id for the proxy, which would close that gap | kafkajs gives its bootstrap object the id of any new entry with the same address. The proxy's object can then keep a wrong id, and every call fails until a restart. Its group listing would also ask one broker twice |
| That id instead of the broker's own | FindCoordinator and reassignments would use ids whose meaning changes |
| One node id per partition | It needs a connection per partition, and the bootstrap object is again shared |
| Redirecting consumers with `preferred_read_replica` | It would save the second hop, but each redirection waits for a sleeping fetcher, 5 s by default. Clients before Fetch version 11 would still need forwarding |
| Showing the retry a third broker, which has not answered | The failed request may have reached no broker, and the retry's Metadata request equals any other. A new proxy for every Metadata response would make calls with two requests the rule |
| Forwarding whole requests | Long polls of several leaders must be merged and cancelled, and the checks of a connection would start anew at each leader |

## The rise to cluster version 4

An independent test lost 2 of a successful call's 6 records: the producer had fetched the real leaders at version 3, every broker then forwarded for it, and one broker failed during the call.
The upgrade step ended its restriction at the rise, which was too early. It now ends with a restart of the producer. The same test passes with a producer that starts after the rise.

No broker can end that window safely. These options were judged from how kafkajs retries, and not built.

| Option | Why not |
|---|---|
| Brokers other than the proxy answer `NOT_LEADER_OR_FOLLOWER` | The retry goes to the proxy, which has answered its part of the call, so records are dropped without any fault |
| Every broker refuses the first request on each connection that predates the rise | Brokers see the rise at different times, and a stale client may have a new connection, so some part is answered, with the same result |
| Closing the connections | An idle client reconnects without new metadata, and a call in flight is answered in part |

Release 0.5.0 [built the second option](../bugs/kafka-clients/kafkajs-drops-records-at-version-3.md), and [a constant node id](../bugs/kafka-clients/kafkajs-send-batch-loses-first-topic.md), and kept neither.

**Tests:** `KafkaProxyTest`, `ExternalClientsIT.kafkajsDropsNothingWhenALeaderChangesDuringItsCall`, `KafkaSecurityIT.forwardsOnlyWhatTheClientOfAProxyMayDo`.
