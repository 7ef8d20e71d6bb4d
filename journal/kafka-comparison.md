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

Between `c988b9d` and `73fa0b3`, brokers began to make producers repeat each EndTxn ([kafka-protocol.md](kafka-protocol.md)),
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
