# The comparison with Apache Kafka

A ratio to Kafka means something only if Kafka is tuned. These are single closed-loop runs of 15 to 20 s after 40 to 50 s of
warm-up, on the compact setup of an idle 32-vCPU virtual machine with JDK 25. Every history check passed.

| System and settings | Producers | txn/s | p99 ms | Server CPU per transaction |
|---|---|---|---|---|
| Kafka, 1 replica fetcher (the default) | 150, 600, 1,800 | 1,560, 1,283, 1,428 | 313, 1,817, 5,403 | 12.9, 14.3, 13.6 ms |
| Kafka, 4 fetchers | 1, 150, 600 | 61, 1,280, 1,223 | 31, 359, 1,675 | 33, 15.3, 15.6 ms |
| Kafka, 16 fetchers and 6 network threads (kept) | 150, 600 | 1,549, 1,664 | 322, 1,206 | 13.1, 12.8 ms |
| Kafka with fsync, 4 fetchers | 150, 600 | 249, 297 | 1,727, 7,422 | 74, 60 ms |
| Verdict `c988b9d`, stock producers | 1, 150, 600, 1,800 | 342, 4,538, 8,322, 11,637 | 6, 52, 126, 388 | 4.8, 0.88, 0.50, 0.43 ms |
| Verdict `c988b9d`, native client with keys | 600 × 16 in flight | 73,756 | 986 | 0.21 ms |

Kafka's brokers use about 20 cores from 150 producers on, so more transactional ids only add waiting. We expected more
replica fetchers to gain much, because each fetch session is then smaller. The difference is within the variation between runs.

Kafka also gets a pre-touched 4 GiB heap on huge pages, which is at least a Verdict node's, and the settings in
`benchmarks/kafka/server.properties`. Those other than the fetchers come from the trials before the design, and were not
measured one by one.

## With the kept settings

| Run | txn/s | p99 ms | Server CPU per transaction |
|---|---|---|---|
| Kafka, closed loop, 150 and 600 producers | 1,744, 1,268 | 241, 1,851 | 12.8, 14.6 ms |
| Kafka, open loop, 150 producers | 429, 861, 1,286 | 33, 41, 96 | 20.3, 19.8, 16.6 ms |
| Verdict `73fa0b3`, 600 and 1,800 stock producers | 4,902, 5,921 | 222, 1,087 | 0.68, 0.71 ms |

## Why stock producers reached half of their earlier rate

Between `c988b9d` and `73fa0b3`, brokers began to make producers repeat each EndTxn ([decisions/kafka-protocol.md](../decisions/kafka-protocol.md)),
the load generator set `retry.backoff.ms=1` to shorten the resulting sleep, and the pacing changed.

**Wrong guess:** the repeated EndTxn. With `kafka.end.txn.retry=false`, `a01fae4` reached only 5,649/s. Its nodes used 3.7 cores and
the load 21.7, which is 3.8 ms per transaction.

The client also uses `retry.backoff.ms` as its poll timeout while a transactional request is in flight, so each waiting
producer woke every millisecond. These are single runs of 10 s with 1,800 producers, while compilers used other cores of the machine:

| Server | EndTxn repeated | `retry.backoff.ms` | txn/s | Load CPU per transaction | Server CPU per transaction |
|---|---|---|---|---|---|
| `c988b9d` | no | 100 | 7,075 | 2.5 ms | 0.67 ms |
| `6ce0455` | no | 100 | 6,439, 5,849, 5,850 | 2.3–2.5 ms | 0.64–0.72 ms |
| `6ce0455` | yes | 100 | 5,795 | 3.1 ms | 0.86 ms |
| `6ce0455` | yes | 25 | 5,892 | 2.3 ms | 0.65 ms |
| `6ce0455` | yes | 10 | 5,349 | 2.7 ms | 0.82 ms |
| `6ce0455` | yes | 1 | 4,481 | 4.5 ms | 0.97 ms |

The load generator now keeps the default, and the manual recommends 10 ms. `c988b9d` itself did not repeat its 11,637/s
under these conditions, so they cannot show how much of the difference the polling explains on an idle machine.

The clients are the limit in every row. Of 567 profile samples of a load process, 351 were in `RecordAccumulator.ready` and `drain`.
The first visits every partition that the producer has ever written, in each iteration of its sender, so the rate also falls
during a run. No broker can change that. Eight load processes instead of three gained nothing.

## Libraries and frameworks

`benchmarks/compare-libraries --brokers 3 --duration 12`, on the changes of `bbff07a`: 3 controllers, 3 brokers and the client on an
idle 8-vCPU virtual machine with JDK 25. Each run has a new cluster, and the systems alternate. Verdict syncs to disk and Kafka 4.4
does not. The warm-up is only as long as the measurement, which probably costs Kafka more. Speeds drifted by up to a half between rounds.

| Case | System | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Java transaction, p50 / p99 ms | Kafka | 17.0 / 29.8 | 20.8 / 33.1 | 14.2 / 24.3 |
| | Verdict, `KafkaProducer` | 111.6 / 120.5 | 113.0 / 121.6 | 109.3 / 113.2 |
| | the same with `retry.backoff.ms=10` | 16.5 / 20.0 | 18.7 / 23.8 | 15.9 / 18.3 |
| | `VerdictKafkaProducer` | 2.6 / 5.8 | 3.2 / 6.5 | 1.4 / 2.4 |
| Python transaction | Kafka | 60.9 / 75.0 | 73.2 / 92.2 | 60.1 / 66.9 |
| | Verdict | 8.1 / 12.3 | 21.5 / 38.3 | 5.4 / 7.2 |
| The same with offsets | Kafka | 120.2 / 138.8 | 124.6 / 139.5 | 111.4 / 134.6 |
| | Verdict | 11.5 / 17.1 | 13.0 / 30.5 | 6.0 / 8.5 |
| The same, aborted | Kafka | 56.0 / 63.9 | 69.4 / 80.7 | 59.1 / 68.9 |
| | Verdict | 16.1 / 23.3 | 20.5 / 39.5 | 10.5 / 13.2 |
| Streams `exactly_once_v2`: thousand records/s; p50 ms at 1,000/s | Kafka | 61; 105 | 41; 122 | 58; 101 |
| | Verdict | 60; 87 | 31; 118 | 67; 72 |
| Connect, exactly-once file source | Kafka | 72; 21 | 102; 17 | 80; 19 |
| | Verdict | 15; 171 | 18; 169 | 18; 169 |
| | the same with `producer.retry.backoff.ms=10` | 88; 23 | 99; 22 | 96; 24 |
| MirrorMaker 2, within one cluster | Kafka | 224; 12 | 325; 11 | 285; 11 |
| | Verdict | 314; 11 | 300; 12 | 263; 11 |

The worst gap is the repeated EndTxn. Streams flushes before it commits, so its commits are now exempt. Before that, one run gave
44,000 records/s at a p50 of 220 ms, beside Kafka's 69,000 and 100 ms. Connect sends its offsets just before it commits, which is
exactly the race, so it and plain producers keep the repetition. [decisions/compaction.md](../decisions/compaction.md) and
[decisions/at-most-once-consumer.md](../decisions/at-most-once-consumer.md) have the other two experiments.

## Peak rates with the load on other machines

3 controllers and 3 brokers on one 8-vCPU machine, and the load on two more; 2,000 partitions; 20 s after a warm-up of 45 s, 120 s for
Kafka and 30 s for the native client. The virtual network costs CPU for each packet.

| System | txn/s | Server CPU per transaction, ms |
|---|---|---|
| Kafka, 150 stock producers | 196, 182, 186 | 30 in the first run. The others were stopped before their history check |
| `0f093a1`, 1,800 stock producers | 5,796, 5,722, 5,726 | 0.69, 0.68, 0.68 |
| `8300e9c`, the same | 2,569, 3,036 with 219 failed checkouts, 5,236 | 1.67, 1.49, 0.89 |
| `8300e9c`, native client with keys | 15,200, 14,490, 15,806 | 0.39, 0.41, 0.37 |

Kafka needs over twice the CPU per transaction that it does on 32 vCPUs, so these ratios overstate those of the compact setup.

**The newer build is slower with stock producers.** The first guess was packet loss. In both slow runs a broker had lost its 667
leaderships without a fault, and the rate fell while they moved; the third run had only elections among the controllers.
With the load on the servers' machine (`benchmarks/compare --systems verdict-stock --brokers 3`):

| Build | txn/s | Server CPU per transaction, ms |
|---|---|---|
| `0f093a1` | 2,537, 2,553, 3,130 | 0.59, 0.58, 0.45 |
| `017d16d`, alternating with it | 834, 2,497, 2,476 | 1.70, 0.62, 0.65 |
| The same with cached Metadata responses, afterwards | 2,761, 2,651, 2,600 | 0.55, 0.60, 0.61 |

A stock client fetches all its topics' metadata at its start and after a leader has moved, so brokers now keep the encoded response.
The gain is within the variation, and three runs cannot show that it prevents the slow mode. The slow run's logs were not kept.
While 1,800 producers start on a cold, saturated machine, up to 421 transactions of the warm-up failed.
