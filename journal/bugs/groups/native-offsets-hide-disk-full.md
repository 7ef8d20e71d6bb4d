# The abort of native offsets on full disks did not name `DISK_FULL`

- **Found by:** an independent tester of the fixes for full disks.
- **Showed:** a native transaction with only offsets aborted with `TRANSACTION_ABORTABLE` in its detail.
- **Cause:** the coordinator chose Kafka's error for both protocols.
- **Fix:** it reports a distinct error, which `TransactionalOffsetHandler` converts for each. The native code stays `WRITE_REJECTED`, because released clients
  retry offsets after the code `DISK_FULL`. There is no cost.
- **Test:** `TransactionalOffsetTest.namesFullDisksInTheAbortOfNativeOffsets`.
