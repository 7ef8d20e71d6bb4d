# A librdkafka loop commits input twice after an ordinary classic rebalance (open)

- **Found by:** analysis of the fix for [rejoined members](bug-classic-member-commits-after-background-rejoin.md), and then reproduced.
- **Showed:** a C client without a rebalance callback read its group metadata just before `send_offsets_to_transaction`. Another member joined while it processed offset 0, and it committed the input offsets 0, 0, 1 and 2. Apache Kafka 4.4 gives the same result. With a callback, or with the metadata read directly after the poll, both servers commit 0, 1 and 2.
- **Cause:** librdkafka's background thread completes the rebalance and rewinds to the group's offset. The application commits its earlier input with the new generation, and then receives that input again.
- **Why the coordinator cannot tell:** it sees a join, a fetch of offset 0, and commits of 3 and 4. A correct client that polls three records and then one sends the same, and so does this one if it polls three records and then those and a fourth. Only refusing the first transaction after every rebalance would stop it. That aborts a transaction of every correct librdkafka application, and two members that rewind by resubscribing would abort each other indefinitely. It was not built.
- **Test, expected to fail:** `PartitionOwnershipTest.commitsInputOfClassicMemberOnceAfterAnOrdinaryRebalance`.
