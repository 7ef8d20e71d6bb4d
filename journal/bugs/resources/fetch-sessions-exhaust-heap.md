# Idle consumers of many partitions exhausted a broker's heap

- **Found by:** an independent tester of the limits.
- **Showed:** about 510 sessions of 2,000 empty partitions ended a broker of 384 MiB, whose budgets showed 6 MiB in use.
- **Cause:** each partition of a session takes at least 330 bytes, which no budget counted.
- **Fix:** each counts as 448 bytes and its topic's name against the new budget `KAFKA_SESSIONS`, which is 1/4 of the heap. A session gets a fair share, so large ones are refused while small ones still fit.
  A refusal closes the connection and is logged, as at the limit on connections.
- **Rejected:** serving such a consumer without a session, as Kafka does. A waiting fetch needs the same state, and one that does not wait would restart all its watches in a busy loop.
  The budget is outside the pool of requests, so that an overload of writes does not disconnect consumers.
- **Cost:** a broker of 2 GiB serves about 1.2 million pairs of a consumer and a partition. With 1/8, it refused the tester's control load of 100 sessions, which release 0.4.0 had served.
- **Test:** `FetchSessionTest.refusesALargeSessionWhileTheMemoryForSessionsIsLow`.
