# Consumers never left a silent zone

- **Found by:** the sale on 60 brokers, whose [check failed](../../experiments/separate-machines.md) with stalled readers even at `request.timeout.ms=3000`.
- **Method:** the script `consumers-stall-in-silent-zone` runs real consumers whose partitions are all in one zone, and drops that zone's packets or pauses its brokers.
- **Cause:** the logs confirm the earlier inference. After its fetches time out, the Java client reconnects to each leader after 50 to 200 ms, and each attempt lasts about 10 s at first.
  `NetworkClient` opens no connection for metadata while any is being opened. One traced consumer sent no metadata request in 49 s. librdkafka only waits for its `socket.timeout.ms` of 60 s.
- **Why the server cannot help:** the consumer [has no request at a healthy broker](consumer-waits-for-paused-broker.md), and asks none.
- **Fix:** `ConsumerDefaults` makes the pause between two attempts longer than the metadata's backoff, and the attempts short. `AtMostOnceConsumer` with its range store, `Cutover`, the Spring starter, `verdict consume` and the benchmark's readers use it.

The first table has 9 brokers and a fault of 50 s, with one run per column. A Java row has 30 consumers: 3.9.1 and 4.4.0, with an assignment and in each kind of group. A librdkafka row has 12, of version 2.14.

| Settings | Dropped: stalled; others' seconds | Paused: stalled; others' seconds |
|---|---|---|
| Java's defaults | 20; 30 | 25; 30 |
| `request.timeout.ms=3000` | 19; 3 | 4; 3 to 46 |
| Timeouts of 5 s and 1 s, and a rebootstrap after 3 s | 8, all of 3.9; 5 to 13 | 4, all of 3.9; 5 to 46 |
| Timeouts of 5 s and 1 to 3 s, and the backoffs | 0; 5 to 6 | 0; 5 to 6 |
| librdkafka's defaults | 12 | 12 |
| `socket.timeout.ms=5000` | 0; 6 to 8 | 0; 6 to 8 |

There, every broker that a consumer has not tried is healthy. With 18 brokers, and partitions on two of the zone's six, it can ask a silent one.
With dropped packets, the backoffs then took 5 to 13 s for 75 Java consumers, and librdkafka 6 to 13 s for 30.
Three more such runs had the final Java settings. In the first, one librdkafka consumer took 16.4 s, so the others also had `socket.connection.setup.timeout.ms=2000`. No consumer stalled, but two runs exceeded the script's limit of 15 s.

| Fault | Java: median; longest | librdkafka: longest |
|---|---|---|
| Dropped | 5.4; 13.8 s | **16.4 s** |
| Dropped | 5.2; 13.8 s | 12.1 s |
| Paused | 5.4; **19.3 s**, for two of 3.9 | 12.8 s |

- **Not a bound:** each further silent choice adds seconds, and the attempts to very many leaders can overlap without a pause. Java 4 then returns to its bootstrap servers after 10 s. A shorter trigger would give up the known brokers too readily.
- **Cost:** a reconnection takes 1 to 6 s. A response must arrive within 5 s, so `fetch.max.bytes` falls to 1 MiB, from the broker's limit of 8 MiB.
- **Harness:** the first run's clients starved the brokers, so leaderships moved shortly before the fault. Most consumers then had a connection to a healthy broker, and recovered with any settings.
- **Test:** `ConsumerDefaultsFailoverTest`, `ConsumerDefaultsTest` and `VerdictAutoConfigurationTest`. The expected failures with Kafka's defaults remain.
