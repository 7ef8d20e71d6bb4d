# A deposed leader reported a gap

An independent tester of the clients isolated a leader from the other nodes. librdkafka 2.0 wrote to the successor, went back, and stopped on
`OUT_OF_ORDER_SEQUENCE_NUMBER`: the old leader lacked the batch in its successor's log.

`PartitionLeader.refuseGap` now confirms the leadership first, and otherwise answers `NOT_LEADER`. A reported gap costs one round trip to a
follower. A native producer resends after a gap, so its answer is unchanged.

Test: `IdempotentSequenceTest.deposedLeaderReportsNoGap`.
