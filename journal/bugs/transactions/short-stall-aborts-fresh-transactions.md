# A stall of 1.8 s aborted a busy producer's undelayed transactions

- **Found by:** an independent tester of the limits.
- **Showed:** with the sequence budget over half full, a stall aborted transactions that were 26 ms old with `SEQUENCE_EXPIRED`. The outcomes were true.
- **Cause:** a partition's queue counts on from its first sequence, so a new write behind a stalled one is below the partition's bound too.
- **Fix:** after that refusal the queue stops, and its writes get new sequences. A refusal also answers a retransmission whose original has committed, so the producer first reads
  the status of each voting write's transaction (`ExpiredWriteChecker`). A partition keeps a producer's state while one of its transactions is undecided, so a transaction that is still
  undecided after the refusal has no write there. The script's 12 stalls now abort none of 45,927 transactions, not even the delayed ones.
- **Rejected:**
  - Counting refusals until every transmission has one. A transmission on a lost connection is never refused.
  - Holding new writes, unnumbered, behind an old unacknowledged one. One slow shard would stop the other shards' transactions on that partition.
  - A current sequence for every write. The log would have to tell such a gap from an abandoned write, which needs a new entry.
- **Cost:** none without a refusal. After one, the producer's writes to that partition wait for one status request each, or for 2 s if a shard is silent. A write that expires twice still aborts.
- **Tests:** `ExpiredSequenceTest` and `TransactionTest.undelayedTransactionBehindAnExpiredWriteCommits`; planted bug `renumbering-ignores-decision`.
