# A replay processed records whose deserializer had failed

- **Found by:** an independent tester of the client fixes.
- **Showed:** three reconciled orders were charged after the deserializer was corrected.
- **Cause:** such a record has no leader epoch, so its range had a lower bound than the same record in a replay.
- **Fix:** an unknown epoch leaves the range's epoch unbounded until its next record.
- **Test:** `AtMostOnceConsumerTest.reconcilesARecordThatCannotBeDeserialized`.
