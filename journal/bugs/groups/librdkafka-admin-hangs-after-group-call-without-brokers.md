# A librdkafka admin client hangs after a group call without a live broker

- **Found by:** an independent reviewer of the fixes for [an empty broker list](../kafka-clients/librdkafka-admin-hangs-after-empty-broker-list.md).
- **Showed:** `describe_consumer_groups` timed out although the cluster was healthy after 9 s, and so did that client's later calls.
- **Cause:** a connection that has sent FindCoordinator stays open, and the admin client repeats nothing until a connection changes its state.
- **Failed attempt:** closing every such connection ended the hang, but made kcat consumers exit.
- **Fix:** the node closes the connection once a broker is alive, if the client has sent no FindCoordinator for 2 s and has not got a list with brokers since (`EmptyBrokerListMonitor`). A consumer repeats that request every second.
- **Cost:** the call continues up to 2 s after the first broker's return.
- **Test:** `EmptyBrokerListTest.disconnectsLibrdkafkaThatStopsRequestingACoordinator`. It used to expect the close while every broker was still down, which cannot help the client, and now starts the brokers.
  In the script `librdkafka-admin-hangs-without-brokers`, the call failed after 40 s, and now succeeds after 12 s, 4 s after the broker's start. kcat waits in both builds.
