# A kcat group consumer exited if it started while no broker was alive

**Found by** an independent tester who reviewed [the fix of an admin call's hang](librdkafka-admin-hangs-after-empty-broker-list.md). With a controller among its bootstrap servers, `kcat -G` ended with "All broker connections are down", where it had waited before that fix.

**Cause.** The consumer's first Metadata request names no topic, so the response had no broker, and the controller closed the connection. kcat treats the loss of its last connection as fatal.

**Fix.** A connection that has sent FindCoordinator stays open, since a consumer repeats that request by itself. The delay before the close is 2 s instead of 1 s, so that it exceeds the interval of those requests.

**Limit.** An admin client that had requested a coordinator was not disconnected either, [until a later fix](../groups/librdkafka-admin-hangs-after-group-call-without-brokers.md).

**Test.** `EmptyBrokerListTest.keepsLibrdkafkaConnectedIfItRequestsACoordinator`, which failed without the fix. The testers' scripts of both bugs pass, this one with one and with three controllers.
