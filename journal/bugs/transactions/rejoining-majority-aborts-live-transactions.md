# Running producers are aborted after a majority of brokers has rejoined (open)

- **Found by:** an independent reviewer of [the fix for one broker](rejoining-broker-aborts-live-transactions.md).
- **Showed:** 2.5 s after two of three brokers rejoined, 5 to 14 of 18 open transactions were `ABORTED` as `PRODUCER_LOST`.
- **Cause:** the leader waited 2 s from when it reached its followers. The connection with the pings was still in TCP's retransmission backoff.
- **Tried:** a wait of 6 s. Another reviewer still saw 3 and 5 of 18 aborts, probably by newly appointed leaders. It was undone, because it also broke the promise
  that a silent producer's transaction aborts after 2 s.
- **Test:** `ProducerLivenessTest.commitsIfThePingsConnectionRecoversAfterThoseOfTheReplicas`, expected to fail.
