# An aborted transaction's batch waited for a quorum

- **Found by:** an independent reviewer of [an earlier fix](../kafka-clients/rejected-send-fails-repeated-commit.md), before any release had it.
- **Showed:** without a state-log quorum, a Java producer's `send` in a timed-out transaction was retried instead of refused.
- **Cause:** that fix treated every transaction that was no longer open in the partition as possibly committed.
- **Fix:** the partition also checks whether the transaction's last batch is aborted.
- **Cost:** at most a search of the segment heads. The batch still waits if the partition has deleted that batch or dropped its fenced producer.
- **Test:** `RegisteredTransactionTest.batchOfAnAbortedTransactionIsAbortableWithoutAQuorum`.
