# A librdkafka admin client hangs after a group call without a live broker (open)

- **Found by:** an independent reviewer of the fixes for [an empty broker list](../kafka-clients/librdkafka-admin-hangs-after-empty-broker-list.md).
- **Showed:** `describe_consumer_groups` timed out although the cluster was healthy after 9 s, and so did that client's later calls.
- **Cause:** a connection that has sent FindCoordinator stays open, and the admin client repeats nothing until a connection changes its state.
- **Fix:** none. Closing every such connection ended the hang, but made kcat consumers exit. Closing it once those requests stop is untried.
- **Test:** `EmptyBrokerListTest.disconnectsLibrdkafkaThatStopsRequestingACoordinator` is expected to fail.
