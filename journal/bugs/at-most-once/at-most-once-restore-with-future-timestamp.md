# A restore repeated a claim whose record was dated after the restore

- **Found by:** the developer of [a related fix](at-most-once-future-timestamp-charges-twice.md), by reading.
- **Showed:** a backup had an order but not its claim, and the order's timestamp was later than the restore. `processRecord` ran again.
- **Cause:** the timestamp was the only lower bound of a claim's time.
- **Fix:** a restore, or a recovery of the controllers, skips 10,000 leader epochs, so a record's epoch tells whether it is older. Such a record's claim counts as of any age.
- **Cost:** with a key retention or an earlier loss, a record that is still unconsumed after 10,000 leader changes is reconciled.
- **Test:** `AtMostOnceConsumerTest.doesNotProcessAgainAfterARestoreIfTheTimestampWasAhead`, whose model of a restore now skips epochs, and `detectsARestoreBetweenTwoAttemptsOfAClaim`.
