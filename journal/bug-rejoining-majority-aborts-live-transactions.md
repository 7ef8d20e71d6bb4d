# Running producers were aborted after a majority of brokers had rejoined

- **Found by:** an independent reviewer of [the fix for one broker](bug-rejoining-broker-aborts-live-transactions.md).
- **Showed:** 2.5 s after two of three brokers rejoined, 5 to 14 of 18 open transactions were `ABORTED` as `PRODUCER_LOST`.
- **Cause:** the leader waited 2 s from when it reached its followers. The connection with the pings was still in TCP's retransmission backoff.
- **Fix:** it waits 6 s, in which a stalled connection is replaced.
- **Test:** `ProducerLivenessTest.commitsIfThePingsConnectionRecoversAfterThoseOfTheReplicas`.
