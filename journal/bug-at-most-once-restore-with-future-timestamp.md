# Open: a restore can repeat a claim whose record is dated after the restore

- **Found by:** the developer of [a related fix](bug-at-most-once-future-timestamp-charges-twice.md), by reading. It was not run on a cluster.
- **Shows:** a backup has an order but not its claim, and the order's timestamp is later than the restore. `processRecord` runs again.
- **Cause:** the timestamp is the only lower bound of a claim's time. A restore also rolls back the completed range, and anything else that the consumer could store.
- **Tried:** a timestamp over an hour ahead at its delivery is not trusted. Distrusting smaller skews does not help once the timestamp has passed.
  A fix needs each partition's end offset at the loss, which no record carries yet.
- **Test:** `AtMostOnceConsumerTest.doesNotProcessAgainAfterARestoreIfTheTimestampWasAhead`, expected to fail.
