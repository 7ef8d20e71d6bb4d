# A change of coordinator fenced a static member that had no duplicate

- **Found by:** an independent tester of the clients and connectors.
- **Showed:** a static member of a classic group restarted during a rebalance, and the coordinator stopped before SyncGroup. The member got the fatal `FencedInstanceIdException`. Release 0.2 does the same.
- **Cause:** outside the `Stable` state, Kafka's state machine stores a replaced member id only at SyncGroup. The next coordinator loaded the former id.
- **Fix:** before a static member gets a JoinGroup response with an id other than its stored one, `StaticMemberIds` rewrites the stored generation with the current ids. That is the record of a restart in the `Stable` state.
- **Cost:** one more record in such a rebalance, and the coordinator keeps the latest record of each group that has static members.
- **Test:** `CoordinatorChangeTest.fencesOnlyTheReplacedIdOfAStaticMemberThatRestartedInARebalance`, and the tester's script.
