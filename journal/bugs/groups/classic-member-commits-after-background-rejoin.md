# A paused librdkafka member of a classic group commits its input twice

**Found by** an independent tester of the fix for [paused members](kip848-paused-member-commits-after-rejoin.md).

**Symptom.** A C client without a rebalance callback was paused for 50 s between its poll and
`rd_kafka_consumer_group_metadata`. It committed that input, received it again, and committed it again.

**Cause.** librdkafka's background thread rejoins with a new member id and fetches the group's offset, so the
metadata is current when the application reads it.

**Fix.** `ClassicMembership` recognizes a librdkafka join without a member id from a client that was a member and did not leave.
Either its connection has sent SyncGroup, or its correlation id shows earlier connections, since librdkafka never resets that counter.
The new member's first transaction for each partition is refused, for one poll interval. The session checkpoint carries that to the next coordinator.

**Rejected, by analysis.** Refusing every new member, or every one with an expired member's client id, aborts the transactions of
restarted applications and blocks one that rewinds by resubscribing. Refusing an offset that does not advance breaks rewinds.

**Cost.** One aborted transaction per partition for such a member, even if it has a rebalance callback, and again after a coordinator change in that interval.

**Not covered, by analysis.** An ordinary rebalance also completes in the background, with the same member id. Refusing after each one would make
two members that rewind by resubscribing abort each other indefinitely.

**Test.** `PartitionOwnershipTest.commitsInputOfRejoinedClassicMemberOnce`, whose client now has librdkafka's name and correlation ids, and
`acceptsRestartedClassicMember`. The tester's script passes.
