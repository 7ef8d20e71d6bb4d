# A stall of 1.8 s aborts a busy producer's undelayed transactions (open)

- **Found by:** an independent tester of the limits.
- **Shows:** with the sequence budget over half full, a stall aborts transactions that are 26 ms old with `SEQUENCE_EXPIRED`. The outcomes are true, and `commitRecords` retries.
- **Cause:** a partition's queue counts on from its first sequence, so a new write behind a stalled one is below the partition's bound too.
- **No fix was built.** Two were considered:
  - Sending the refused writes again under new sequences. A refusal also answers a retransmission whose original has committed, so a voting write could be stored twice. That is safe only once every transmission is known to be refused.
  - Holding new writes, unnumbered, while the oldest has been unacknowledged for some time. That is safe, but stops the pipeline in every failover, and needs measurements.
- **Test:** `TransactionTest.undelayedTransactionBehindAnExpiredWriteCommits`, expected to fail.
