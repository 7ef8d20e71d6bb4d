# A classic group seemed to rebalance 90 s after its last fault (the script's fault)

- **Found by:** a stress run that followed a tester's lead of groups that stall in `PreparingRebalance`.
- **Showed:** librdkafka members with a session timeout of 6 s were killed and restarted, while brokers paused for 0.5 to 3 s. Once, the script reported a group of three clients in `CompletingRebalance` with four members 90 s later.
- **Cause:** the script ignored failed descriptions, and printed the last successful one. librdkafka's admin client caches 11 coordinators, and keeps one that answers `NOT_COORDINATOR` for as long as it is used. After a partition had returned to its preferred leader, every description failed. The runs with 16 groups overflowed that cache, and so did not show it.
- **Evidence:** with 8 groups and the errors printed, a run gave the same report. Its first description was followed by 19 `NOT_COORDINATOR` errors, while the clients' logs show those groups stable over 30 s before the report. The first run's logs were not kept, so that it had this cause is an inference.
- **Also tried:** 50 rounds of faults with 16 groups, and 72 simulated rounds, found no rebalance that did not end. They found [a consumer that stalls](librdkafka-offset-fetch-not-retried.md).
- **Not explained:** in one earlier run a broker's process was missing, and its log was not kept. It did not recur in over 20 runs with logs, none of which has an error. Reading the coordinator's code found no cause.
