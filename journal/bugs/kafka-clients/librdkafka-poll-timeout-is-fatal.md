# Exceeding the poll interval during a rebalance was fatal for a librdkafka KIP-848 member

- **Found by:** an independent tester of the clients and connectors, under load and faults.
- **Showed:** after `_MAX_POLL_EXCEEDED`, the consumer stopped with a fatal `INVALID_REQUEST`. It did so in 15 of 15 cases in which another member had joined since its last poll.
- **Cause:** librdkafka 2.14 postpones its rejoin while a rebalance callback is pending, and the response to its leave clears that intent. It then sends an ordinary heartbeat with epoch 0, which is an incomplete join.
- **Fix:** librdkafka gets `FENCED_MEMBER_EPOCH` for it, and rejoins. Its next transactions have the checks of a fenced member.
- **Cost:** none.
- **Test:** `PartitionOwnershipTest.fencesLibrdkafkaMemberThatSendsAHeartbeatAfterItsLeave`. With real consumers, 14 of 14 rejoin.
