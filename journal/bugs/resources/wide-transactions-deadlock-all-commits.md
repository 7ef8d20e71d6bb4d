# Concurrent wide transactions deadlocked, and stopped all commits

- **Found by:** an independent tester of the limits.
- **Showed:** 64 stock producers each wrote to 2,000 partitions. None ever committed, and checkouts of one record were `UNKNOWN` for 50 s of every 60 s.
- **Cause:** a transaction's first write to each further partition counted as a new transaction, and was refused from 3/4 of `OPEN_TRANSACTIONS`. Every partial transaction kept its memory until its timeout.
  A shard's memory for registrations had the same deadlock, which a test then showed.
- **Fix:** wide transactions stop growing at 3/4 of the budget, and new ones are admitted up to 7/8 (`TransactionAdmission`). A transaction that holds memory and is refused for 5 to 15 s must abort (`MemoryWaits`).
  Its id determines that timeout, so all nodes choose the same victims without a message. Only a refused write triggers it, so a transaction that Flink has flushed is never aborted. The shards use the same rule.
- **Result:** in the tester's script, 416 wide transactions committed and 32 aborted in 90 s, and all 1,793 checkouts committed.
- **Rejected on paper:**

  | Option | Reason |
  |---|---|
  | Let open transactions use the whole budget | The deadlock moves to 100%. |
  | Abort at the first refusal | Nearly all transactions are refused at once, and a failover would abort them too. |
  | Only the oldest continues | Brokers disagree about ages, and the oldest may itself wait for a Flink checkpoint. |
  | One timeout for the whole shortage | Each abort ends the shortage briefly, and so restarts that timeout. |

- **Cost:** a transaction that would have got memory after a longer wait now aborts. While the budget is 3/4 full, an event loop counts its open transactions twice a second, unless it receives only checkouts.
- **Limit:** an event loop knows only its own replicas. A transaction with none there waits like a new one, so a deadlock of only such transactions lasts until their timeouts. Narrower transactions got [their own limits](medium-transactions-fill-the-budget.md) later.
- **At 2 GiB:** with 320 producers, all six processes shared three busy cores. In 150 s, 833 wide transactions committed and 295 aborted, but 238 of 1,981 checkouts were `UNKNOWN`, mostly with `NO_QUORUM`.
  That began at a third of the budget, so it is not this deadlock. By reading, each of up to 490,000 pairs of a transaction and a partition sends an inquiry every second, and logs its remaining timeout every 5 s.
  Those inquiries also filled `SHARD_MESSAGES`, where they displaced votes. They now leave it an eighth. The load itself was [a separate bug](wide-transactions-stall-event-loops.md).
- **Tests:** `PartitionMemoryTest.queuedInquiriesLeaveRoomForVotes`, `PartitionMemoryTest.wideTransactionsLeaveRoomForOthersAndAbortInsteadOfDeadlocking`, `WideRegistrationTest`.
  `openTransactionsAtTheLimitCompleteTheirWritesAndFreeTheBudget` now opens 17 transactions instead of 15, because the limit for new ones has moved from 3/4 to 7/8.
