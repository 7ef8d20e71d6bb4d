# A reset to a time skipped the records behind an open transaction

- **Found by:** an independent tester.
- **Showed:** `kafka-consumer-groups --to-datetime` found no record, took the end offset, and skipped 10 committed records.
- **Cause:** with `read_uncommitted` the end offset was the log end, but the search by timestamp ended at the last stable offset.
- **Fix:** both use the same offset. The search omits batches that are known to be aborted. Answering with the last stable offset was rejected, because it redelivers older records.
- **Cost:** as in Kafka, the answer can be the offset and timestamp of a record whose transaction aborts later.
- **Test:** `OffsetQueryTest.timestampSearchReachesTheLatestOffsetOfItsIsolationLevel`.
