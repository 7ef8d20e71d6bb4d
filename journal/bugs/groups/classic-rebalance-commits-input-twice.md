# A librdkafka loop commits input twice after an ordinary classic rebalance (open)

- **Found by:** analysis of the fix for [rejoined members](classic-member-commits-after-background-rejoin.md), and then reproduced.
- **Showed:** a C client without a rebalance callback read its group metadata just before `send_offsets_to_transaction`. Another member joined while it processed offset 0, and it committed the input offsets 0, 0, 1 and 2. Apache Kafka 4.4 gives the same result. With a callback, or with the metadata read directly after the poll, both servers commit 0, 1 and 2.
- **Cause:** librdkafka's background thread completes the rebalance and rewinds to the group's offset. The application commits its earlier input with the new generation, and then receives that input again.
- **Why the coordinator cannot tell:** it sees a join, a fetch of offset 0, and commits of 3 and 4. A correct client that polls three records and then one sends the same, and so does this one if it polls three records and then those and a fourth. Only refusing the first transaction after every rebalance would stop it.
- **Tried:** that refusal, by treating every join of a librdkafka member as a rejoin. Two correct confluent-kafka members that seek after an abort had one abort. Two that rewind by resubscribing kept aborting each other, because each abort causes the next rebalance: 10 aborts in 32 s, at half the throughput. Members that restart after an error would do the same, and cannot be recognized. That is worse than the bug, so it was reverted.
- **Test, expected to fail:** `PartitionOwnershipTest.commitsInputOfClassicMemberOnceAfterAnOrdinaryRebalance`.

The open case is now a [documented limit](../../decisions/stock-client-limits.md), which names the test that replaced the expected failure.
