# An outage counts towards a native transaction's timeout (open)

- **Found by:** the developer who fixed [the same for stock transactions](../kafka-clients/outage-counts-towards-stock-timeout.md).
- **Showed:** a flushed transaction with a timeout of 60 s was `ABORTED` after a controller outage of 90 s. The answer was true and final.
  The brief, the client guide and the independent check require it, but the guarantees say that a timeout continues with the time that remained.
- **Tried:** the producer and the partitions extended the deadline while they saw no quorum (0af922c9). The independent check's `EXPIRED_COMMIT`
  forbids such a commit, and was changed to subtract the declared outages (0c339cda).

## The extension let expired transactions commit

- **Found by:** an independent reviewer judged the check weaker, because a declared outage includes time with a quorum. The developer who restored it found what it hid.
- **Showed:** a producer was isolated for 40 s from a healthy cluster. Its transaction, with a timeout of 60 s, committed 80 s after its begin. No release has this bug.
- **Cause:** a producer cannot tell its own isolation from an outage, and learns of an outage's end only after it has reconnected.
  So no allowance in the check could be exact either.
- **Fix:** the extension and the change of the check are reverted. The two statements cannot both hold, and the brief's prevails: a transaction older than its timeout is aborted.
  The guarantees' statement remains, so for native transactions it is a known issue.
- **Cost:** as in release 0.2, a native transaction that stays open through a long outage aborts, and the application repeats it.
- **Tests:** `NativeTransactionTimeoutTest.includesAnIsolationOfTheProducer`, and three cases that required the extension and now require the abort.
  `CorruptedHistoryTest.detectsAnExpiredCommitAfterAnOutage` and `detectsAnExpiredCommitDuringAnOutage` cover each kind of outage. All failed before the revert.
  It is now a limit, since [an independent review](../../experiments/review-of-unfixable-issues.md) found no fix either.
