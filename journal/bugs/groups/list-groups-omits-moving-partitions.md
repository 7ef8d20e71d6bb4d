# ListGroups omitted the groups of moving and offline partitions (partly open)

- **Found by:** an independent tester of the clients and connectors.
- **Showed:** during a broker's pause, 1 or 2 of 2,000 listings succeeded with 15 to 28 of 32 groups. Release 0.2 does the same.
- **Cause:** a client asks each live broker for the groups that it coordinates. The new coordinator can answer before the change, and the former one after it or not at all. No broker answered for a partition whose replicas were all down.
- **Fix:** `GroupLister`. Each broker has every offsets partition's leader confirm its leadership, or reports an error.
  - The Java client removes duplicates, so three brokers give it all groups, which they read from the coordinators.
  - kafkajs and librdkafka before 2.14.2 concatenate the answers. Both libraries get an error from a broker that lost a partition, or started, in the last 10 s. librdkafka caches its brokers for 5 minutes, so a connection from before the loss gets one error in that time, and is closed.
  - Other clients get those partitions' groups for the 10 s, because some repeat an error only at the same broker.
- **Result:** through three pauses, a kill and a rebalance, none of 24,000 listings omitted a group without an error. Java's had no error, and over half of the other two clients' had one.
- **Cost:** those errors, two messages of wire version 3, and one query per broker and partition. While a partition is offline, Java's listing times out.
- **Open:** a non-Java listing that takes over 10 s, or whose list of brokers is older than both that and its connections. A request identifies no listing, so the former coordinator receives the same bytes as from a new listing. It would have to answer every later listing with duplicates or an error. Brokers of earlier releases answer as before.
- **Tests:** `GroupListingTest`, `CoordinatorChangeTest.listsAGroupWhoseCoordinatorChangesDuringTheListing`. Expected to fail: `slowLibrdkafkaListingIsCompleteOrHasAnError`.

The open case is now a [documented limit](../../decisions/stock-client-limits.md), which names the test that replaced the expected failure.
