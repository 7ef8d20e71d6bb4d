# A refused entry for deleted segments halts the node

- **Found by:** a seed with a small `WRITES` budget.
- **Showed:** `StackOverflowError` in `PartitionCleaner.logDeletedSegments`.
- **Cause:** the leader charged its own `DeleteRecords` entry to the request budget, and repeated the call from its callback. A refusal calls back at once.
- **Fix:** that entry takes no budget, since a partition has one at a time.
- **Test:** `RetentionTest.advancesTheLogStartOffsetWithoutMemoryForRequests`.
