# A paused librdkafka member of a classic group commits its input twice (open)

**Found by** an independent tester of the fix for [paused members](bug-kip848-paused-member-commits-after-rejoin.md).

**Symptom.** A C client without a rebalance callback was paused for 50 s between its poll and
`rd_kafka_consumer_group_metadata`. It committed that input, received it again, and committed it again.

**Cause.** librdkafka's background thread rejoins with a new member id and fetches the group's offset, so the
metadata is current when the application reads it. The group requests equal those of a correct new member.

**Mitigation.** The manual tells every client to read the metadata directly after the poll, and
`examples/python/uppercase.py` does so. Without a rebalance callback, a pause between those two calls remains unprotected.

**Rejected, by analysis.** Refusing each new member's first transaction blocks an application that rewinds by
resubscribing, which creates another new member. Refusing an offset that does not advance breaks rewinds, and misses
a redelivered batch that is longer. Client ids and hosts are shared between members. Recognizing the expired member's
connection was not tried; it would miss a client that reconnects.

**Test.** `PartitionOwnershipTest.commitsInputOfRejoinedClassicMemberOnce` is expected to fail.
