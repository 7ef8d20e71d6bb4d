# A transmitting producer was aborted as lost

- **Found by:** an independent tester of the clients.
- **Showed:** at 20 Mbit/s, a transaction with 10 MB for one of its six partitions was `ABORTED` as `PRODUCER_LOST`.
- **Cause:** the pings for the other partitions' leaders waited behind the writes on the gateway's connection for over 2 s.
- **Fix:** while only the standby gateway has answered the latest probe, it gets a copy of each ping.
- **Cost:** one more small message per ping interval during a backlog. A cluster with one broker has no standby.
- **Test:** `ProducerLivenessTest.commitsWhilePingsWaitBehindTheWritesToAnotherPartition`.
