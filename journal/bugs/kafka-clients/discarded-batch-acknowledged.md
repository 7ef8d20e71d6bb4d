# A discarded batch was acknowledged, and a delayed batch aborted its transaction

- **Found by:** an independent review of [an earlier fix](rejected-send-fails-repeated-commit.md), before any release had it.
- **Showed:** the callback of a record that followed a commit reported success, although the record was not stored. And a flushed transaction,
  such as a Flink checkpoint's, was aborted when a delayed copy of one of its batches reached a broker during the partition's outage.
- **Cause:** that fix answered the batch with `DUPLICATE_SEQUENCE_NUMBER`, which clients take for a success. And it learned the outcome by
  proposing an abort, assuming that the client receives the batch's error.
- **Fix:** the batch gets the fatal error again, and the broker only reads the outcome.
- **Cost:** the repeated commit after such a `send` fails again, with an unknown outcome.
- **Tests:** `RegisteredTransactionTest.refusesNewBatchesAfterItsCommit` and `commitsAfterADelayedCopyOfABatchWasRefused`.
