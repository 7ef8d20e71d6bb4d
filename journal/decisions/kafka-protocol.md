# The Kafka protocol

## Problem

The consumers are stock Kafka clients, and each follows hundreds of partitions that are spread over a broker's event loops. At 120,000 records/s almost every fetch concerns a few of them. A paced loop adds up to 2 ms per hand-off. Stock transactional producers must map onto a protocol that has no begin, add-partitions or complete record.

## Fetch

The first two options were rejected by counting, not built.

| Option | Hand-offs from a commit to its response | Cost per fetch |
|---|---|---|
| Ask every loop, park, ask again when woken | 3, and 2 more for every request | the session's size, unless each loop mirrors the session |
| One pushed read per partition, armed again by the next fetch | 1, and 2 more for each partition served | changed partitions. `fetch.min.bytes` is never reached, because the first small read blocks the rest |
| **Each partition streams to the session (chosen)** | 1 | changed partitions |

A watch keeps its own offset and pushes references to committed batches. The session restarts it only if the client does not continue where the last response ended. Reading ahead is charged to nested budgets: partition, session and loop, node. With one budget per session, the connection's own loop would always refill it first and starve a lagging consumer's other partitions.

A session belongs to its connection. The Java client sends a full fetch after a disconnect anyway, so there is no cache to size or evict. Clients without sessions (librdkafka, kafkajs) use the same state.

Aborted batches are dropped on the broker, so a response needs something that advances the position. An empty batch does not move kafkajs, so a commit marker stands at the last aborted offset. It carries the leader epoch of that offset, so that a consumer's epoch never goes back.

A deposed leader has a shorter log, and `OFFSET_OUT_OF_RANGE` from it would reset a consumer. That error waits for a leadership confirmation.

### A paused broker

With a broker stopped for 4 s, leaders moved in 1 s, but the stock consumer delivered nothing from its partitions until it resumed: a fetch without an answer gives no reason to refresh metadata. A response cannot name partitions outside its session. So every other broker now reports one retriable error per topic. With one of 6 brokers stopped for 8 s and 2 consumers, the longest checkout was 1.36 s (one run). The Java client can still send a metadata request that its backoff timer starts to the paused broker, and then waits for `request.timeout.ms` ([decisions/placement-and-failover.md](placement-and-failover.md)).

### A killed broker, and a silent rack

From the source and the logs of the Java client 4.4. After a metadata answer without a new leader epoch, it waits 100 ms, doubling up to 1 s,
before it asks again. A request that is due goes to a broker without a fetch in flight, which is the one that has just answered. A request
that the backoff has delayed goes to a random listed broker, silent or not.

| Case | Cause | Change | Result |
|---|---|---|---|
| Kill | The consumer asks before the successors are appointed. Under the storm it learned of them after 170 to 370 ms, and its second request waited up to 200 ms. | `FailoverQueue` holds the answer. It needs a connection between the two brokers. | Tested in the simulator; not measured by itself |
| Silent rack | Its brokers were demoted over 55 to 65 ms, so a second request was delayed, and could go to a silent broker for 30 s. | Two demotions within 10 ms delay the notification by 100 ms. A rack of only a few brokers can still miss that. | 27 brokers on one machine, a group of 8, a 6 s pause, alternating: longest checkout 6,816 and 6,750 ms before, 885 and 803 ms after |
| All of a consumer's brokers are silent | No live broker has a connection to it. | None is possible on the server. | 2 of 8 consumers stalled for the whole 8 s pause. `bench` assigns consecutive brokers, so the rack layout decides this |

Omitting leader epochs would reset the backoff, and save the round trip of OffsetForLeaderEpoch. It was not built, because clients would lose
their protection from stale metadata, and would not notice the data that a recovery lost.

## Transactions

A Produce request has no timeout and no room for our epoch. The options were a lookup at the coordinator for each producer, or packing producer id (32 bits), epoch (21) and timeout (10, in seconds) into Kafka's producer id. Packing leaves brokers without state: any broker answers any EndTxn from the log. Kafka's 15-bit epoch is the sequence. Rollover, and recovery from an epoch that was closed as idle, are the same compare-and-set reopen. Its request id is the old producer id, so a retry gets the same successor.

V1 is refused at FindCoordinator where possible, because that response has a message field and comes before any fencing.

### Bug: a commit without records

In a run of 600 stock producers on an overloaded machine, one checkout of 135,894 never returned. None of its records was delivered, and no partition was held back. There was no thread dump, but the client's source explains all three observations. `Sender` evaluates `accumulator.hasIncomplete()` before it takes the lock in `nextRequest`. If it is descheduled in between, the application can send and commit, and EndTxn leaves before the records. Verdict committed the empty transaction, `commitTransaction` returned normally, and the records stayed in the client.

The wrong assumption was that EndTxn follows all batches. The client never ends an empty transaction, so the shard now defers such a commit until a partition has inquired, and aborts it after 3 s. A partition inquires before it acknowledges the write, so the wait is normally zero.

### Bug: a partial commit, and an aborted record that was delivered

The same race after some records were acknowledged was first answered with a note in the manual: call `flush()`. `KafkaEndTxnRaceIT` pauses the real client's sender thread between its two checks. A commit returned with one of two records, and a record of an aborted transaction was committed by the next one. Nothing in the race depends on the broker, so by the client's source Apache Kafka has it too.

| Option | |
|---|---|
| Detect it | Impossible. "Send A, commit" and "send A, send B, commit with the race" are the same bytes, and the window needs only microseconds |
| Guess from the time between the last acknowledgement and EndTxn | Misses `send(a).get(); send(b); commit()`, where the sender has just woken the application |
| **Fail the first EndTxn with `CONCURRENT_TRANSACTIONS` (chosen)** | The retry is dequeued in a later iteration, whose check for batches follows the application's call |

The price is a round trip without a disk write, and the client's sleep of `retry.backoff.ms`. Every path that requeues a request sets that sleep, so no response avoids it. With the default of 100 ms a producer commits fewer than 10 times a second; the manual says to set 10 ms ([why not 1 ms](../experiments/kafka-comparison.md)). `COORDINATOR_NOT_AVAILABLE` is delayed by 100 ms so that such producers do not flood a cluster without a quorum. `kafka.end.txn.retry=false` is the old behaviour, for producers that flush.

A second reading of the 4.4 source found no way around the sleep. `reenqueue`, `retry` and a disconnection all mark the request, a FindCoordinator in between does not clear the mark, and only AddPartitionsToTxn, which V2 does not send, has a shorter backoff. While EndTxn is in flight the sender writes nothing, so the broker cannot see a waiting record either. After a successful response it is too late, because `commitTransaction` returns.

The race is not rare. One checkout of a fault-free run with `kafka.end.txn.retry=false` had thrown `TransactionAbortableException`, and the load generator does not flush. To reproduce it, 200 unmodified producers on 8 shared cores committed three records each in a loop for 70 s:

| `kafka.end.txn.retry` | Commits | Exceptions | Partial commits |
|---|---|---|---|
| `false` | 354,124 | 7, each after 2.8 to 3.0 s and with no record written: the deferred commit's abort | 0 |
| `true` | 280,387 | 0 | 0 |

## Bug: one request stalled a broker

Element counts were checked after decoding. Kafka's parsers put some arrays into hash tables with linear probing, and growing such a table takes cubic time if the keys are equal: a Produce request with 1,000 equal topics decodes in 0.7 s, one with 2,100 in 6.7 s, and one with 10,000 (30 KB) had not finished after 100 s. The first guess was quadratic time, for which a limit of 10,000 would have done. Responses use the same tables, so repeating an unknown topic in Metadata had the same effect. `RequestReader` now counts elements while the parsers run, which also replaced about twenty checks in the handlers. A request at the limit can still stall one event loop for a second or two.

## Measurements

Two runs of `workloads/checkout-serial` with `--driver kafka_producer`: 600 stock producers, 3 controllers and 6 brokers. Other work shared the 32 cores, and Kafka was not run beside them, so they give no ratio.

| Run | Load average | txn/s | Server CPU per transaction | History check |
|---|---|---|---|---|
| Before the deferred commit, 20 s | 42 to 66 | 1,400 to 3,600, by second | not reported | failed, as described above |
| With it, 15 s | 23 to 108 | 2,395 | 1.06 ms | passed; the race did not occur |

## Bug: idempotent producers never expired

Every Java producer is idempotent by default and has a new id, so short-lived ones accumulate. The leader measured their idle time from the start of its leadership, and needed one to two days. With a leader change each day, none expired, and after 100,000 producers a partition refused every new one with `MESSAGE_TOO_LARGE`, which is fatal. A stable leader did so from 0.6 new producers a second.

| Option | |
|---|---|
| The batches' timestamps, as in Kafka | the application sets them, and a wrong one expires a producer that is still retrying |
| A replicated clock | new entry and snapshot formats, and entries in idle partitions |
| Evict the oldest producer when the table is full | no minimum age, so a burst of producers could cause a duplicate |
| **Every replica samples its log end, and a partition with over 50,000 producers uses 10 minutes (chosen)** | no format change. A restart forgets the samples, but the short period then bounds the table |

A partition now sustains about 65 new producers a second (100,000 in 25 minutes), and its refusal is retriable. The first threshold, 10,000, gave up duplicate detection for clients with an unbounded delivery timeout while the table was nearly empty. No test had covered expiration.

A partition cannot tell an expired producer from a new one whose first batch was lost, and accepted any first sequence once any producer had expired. A pipelined second batch could then overtake the first at a change of leader. The Java client handles a refusal correctly in both cases: it retries if an earlier batch is outstanding, and otherwise starts a new epoch. librdkafka treats the second case as fatal. So the broker refuses the gap if ApiVersions named the Java client, and otherwise behaves like Kafka.
