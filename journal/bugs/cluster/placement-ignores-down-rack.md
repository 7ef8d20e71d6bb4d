# A topic created during a rack's restart kept two replicas on one rack

**Found by** an independent tester of the operator's tools. Stopping another rack later left 4 of 6 partitions without a quorum.

**Cause.** Placement and drains considered only brokers that were up, and nothing reported or repaired the result.

**Fix.** A replica that would share a rack goes to a registered broker of an unused rack, even one that is down, as long as a majority is up. That covers growing a topic and the offsets topic. A drain waits for a broker that is down instead of giving up a rack. With two of three racks down, replicas must still share one: `health` then reports `RACK_SHARED`, and a rebalance separates them first.

**Rejected.** Refusing the creation: a dead rack would block all new topics. Failing `health`: that would stop the rolling upgrade of an affected cluster, in which one node can still be stopped safely.

**Cost.** Such a partition has two of three replicas until the rack returns.

**Tests.** `PlacementTest.usesRackThatIsDown`, `drainWaitsForTheOtherBrokerOfItsRack` and `rebalanceSeparatesReplicasThatHadToShareARack`.
