# A consumer of a recreated topic retried for ever

- **Found by:** an independent tester.
- **Showed:** a consumer with assigned partitions got neither records nor an exception.
- **Cause:** its position had a higher epoch than the new partition, and the leader took that for a sign of its own replacement.
- **Fix:** a [confirmed](deposed-leader-reports-truncation.md) leader answers with epoch and offset -1, as Kafka does, and the client applies `auto.offset.reset`.
- **Test:** `OffsetQueryTest.confirmedLeaderReportsAHigherEpochAsUndefined`.
