# A completed range outlived a restore

- **Found by:** an independent tester of the clients and connectors.
- **Showed:** 19 of 20 new orders were neither processed nor reconciled.
- **Cause:** a consumer that ran through the restore stored a range beyond the restored log's end, and new records reused those offsets.
- **Fix:** [a range identifies its records](../at-most-once/at-most-once-recreated-topic.md) by leader epoch and timestamp.
- **Test:** `AtMostOnceConsumerTest.handlesOtherRecordsAtCompletedOffsets`.
