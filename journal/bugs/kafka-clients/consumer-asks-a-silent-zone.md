# Java consumers waited out a silent zone

- **Found by:** a run of the sale, in which commits continued through a 25 s isolation and the median delivery was 21 s late.
- **Method:** the simulator's consumer model had neither backoffs nor Kafka's choice of a node. `StockConsumer` now runs Kafka's own `ClassicKafkaConsumer` and `NetworkClient` on the simulated network.
  With 12 brokers and 8 consumers, some consumer waited for the end of the silence in 5 of the 14 zone losses that moved a partition.
- **How the client chooses** (`NetworkClient.leastLoadedNode` and `Metadata.timeToAllowUpdate` of 4.4.0): it has one metadata request in flight, and sends it to a connected broker without a request in flight, or else to any connected one.
  While a refresh is due it sends no fetch, so the broker that has just reported an error is idle and gets the request. But a refresh within 100 ms of the last one waits for a timer.
  By then every broker has a fetch, and a silent one is as likely as any other. Nothing but `request.timeout.ms` ends that request.
- **First cause:** a rack's brokers are demoted in two or three metadata entries. If the first entry named one broker, the consumers were notified at once, got an answer that listed the others, and asked again by timer.
- **Fix:** a broker that sees a failure pings three brokers of that rack. It holds the notification and all metadata answers until one of them responds, the whole rack is out of service, or 500 ms have passed (`FailoverQueue`).
  A single failure costs one round trip. This replaces a fixed delay of 100 ms after an entry with several failures, which was shorter than the gap between two entries under jitter.
- **Second cause:** a consumer keeps its connection to a former leader. That connection is always idle, so it wins against the notifying broker half of the time.
- **Fix:** a broker closes a Java client's idle fetch connection once it leads none of the session's partitions. A return of the leaderships then costs a new connection.
- **Result:** in 21 further losses that moved partitions, 2 had a stalled consumer. In the one that was traced, that consumer had no fetch at a healthy broker, which [no broker can change](consumer-waits-for-paused-broker.md).
- **Rejected:** leader hints in a fetch response are accepted only for partitions of that session. `REBOOTSTRAP_REQUIRED` would close the stuck connection, but it is the answer to the request that is stuck.
- **Open:** several simultaneous failures without racks, or of a part of one rack, can still give an incomplete first answer. So can an idle connection that never carried a fetch. librdkafka was not examined.
- **Test:** `StockConsumerFailoverTest`. It replaces `KafkaRedirectionTest.consumerRefreshesOnlyOnceTheRestOfAFailingRackCanBeKnown`, which checked the fixed delay.

## A silence beside another demotion (open)

In the sale on 60 brokers, 265 partitions were not read for the zone's whole outage. The metadata leader had demoted a slow broker of another zone at the moment of the isolation, 150 ms before it knew of any silence.
That prompted every consumer to refresh while it still listed the silent brokers. The consumers' logs were not kept, so the cause is inferred from that order and this simulation.

It has 9 brokers in three racks, 1 to 10 ms of delay, and 18 consumers of 8 partitions each, ordered by leader as in `bench`. The cells are the stalled consumers of five runs together, of 90.

| From the demotion to the rack's silence | No demotion | 0 | 30 ms | 100 ms | 200 ms | 400 ms | 1 s | 3 s |
|---|---|---|---|---|---|---|---|---|
| As it is | 0 | 15 | 13 | 7 | 0 | 0 | 0 | 0 |
| Each failure pings every rack before it answers; not kept | | 13 | 7 | 7 | 1 | 0 | 0 | |

- **Wrong guess:** that the cause was the zone's last broker. The limits on demotions kept it in service for 0.9 s, longer than `FailoverQueue` holds an answer. That is the last column, and it stalls nobody.
- **Why it is open:** a broker can hold only the requests that reach it. After an answer, a further prompt or a backoff sends the next refresh by timer, to any listed broker.
- **Test:** `StockConsumerFailoverTest.leavesARackThatFallsSilentDirectlyAfterAnotherDemotion`, expected to fail.
- **Remedy:** with [other client settings](consumers-stall-in-silent-zone.md), those consumers continue within 7 s (`ConsumerDefaultsFailoverTest`).
- **Not built:** waiting for all three pings would pass the test of a part of a rack, but only because its racks have three brokers. Larger racks would need a connection to each broker, at every single failure.
