# No new consumer could start while deferred copies waited for space

- **Found by:** an independent tester of the fixes for full disks.
- **Showed:** a consumer with `auto.offset.reset=earliest` read none of 32 earlier records. With `seek(0)`, it read all.
- **Cause:** every ListOffsets query waited until committed deferred transactions had their offsets.
- **Fix:** the query for the earliest offset does not wait, because copies cannot change it. It still confirms the leadership.
- **Cost:** none. Queries for the latest offset or a timestamp [still wait](deferred-copies-exhaust-disk-reserve.md), since their answers could omit committed records.
- **Test:** `OffsetQueryTest.earliestOffsetIsReportedWhileDeferredCopiesWaitForSpace`.
