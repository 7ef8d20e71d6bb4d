# Running producers are aborted after a majority of brokers has rejoined (open)

- **Found by:** an independent reviewer of [the fix for one broker](rejoining-broker-aborts-live-transactions.md).
- **Showed:** 2.5 s after two of three brokers rejoined, 5 to 14 of 18 open transactions were `ABORTED` as `PRODUCER_LOST`.
- **Cause:** the leader waited 2 s from when it reached its followers. The connection with the pings was still in TCP's retransmission backoff.
- **Tried:** a wait of 6 s. Another reviewer still saw 3 and 5 of 18 aborts, probably by newly appointed leaders. It was undone, because it also broke the promise
  that a silent producer's transaction aborts after 2 s.
- **Measured again:** a [script](../../reproductions/rejoining-majority-aborts-live-transactions/README.md) with outages of 1.8 to 9 s aborted 4 of 126 transactions on release 0.4.0, and none of 450 at 8178240d.
  Which change helped was not traced, and nothing in the code excludes the race. The test below isolates the producer for 3 s from leaders that have a quorum, so it cannot pass while the promise of 2 s holds.
- **Test:** `ProducerLivenessTest.commitsIfThePingsConnectionRecoversAfterThoseOfTheReplicas`, expected to fail.
