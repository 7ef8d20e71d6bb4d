# A librdkafka admin call hung after a controller listed no broker

**Found by** an independent tester of the core. An `AdminClient` with a controller among its bootstrap servers started while no broker was alive. `create_topics` failed after its timeout of 60 s with "Failed while waiting for controller", although the cluster was healthy after 10 s.

**Cause.** The controller's Metadata response had no broker. librdkafka discards it, does not retry a request for the broker list, and asks again only when a connection changes its state. The connection stayed open.

**Fix.** A node closes librdkafka's connection 2 s after such a response, [unless it has requested a coordinator](kcat-consumer-exits-after-empty-broker-list.md). The delay lets the client's next requests complete, so `kcat -L` still lists the topics while every broker is down. The cost is one reconnection and one line of client log every 2 s until a broker is alive.

**Test.** `EmptyBrokerListTest.disconnectsLibrdkafkaAfterAnsweringItsNextRequest`, which failed without the fix. With librdkafka 2.14.1 the tester's case now succeeds after 6 s, as the broker returns. So does a call on a new cluster whose first broker starts 25 s after the client.

**Not changed.** The tester first saw this after `verdict health --wait` had passed on a new cluster. That is confirmed: a lone controller is `Healthy.` The controllers do not know a broker before it registers, so `health` cannot wait for it. Release 0.5.0 [waits for the first broker](../cluster/health-passes-without-a-broker.md).
