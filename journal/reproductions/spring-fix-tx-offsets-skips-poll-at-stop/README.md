loss

# With fixTxOffsets, a graceful shutdown or an Error commits the offsets of unprocessed records

- **Promise:** I2. docs/kafka-compatibility.md recommends `fixTxOffsets`, and the starter accepts it without `stopImmediate`, `pauseImmediate` and `subBatchPerPartition`.
- **Trigger:** Spring Kafka 4.2.0, a default transactional record listener with `fixTxOffsets`, and no fault in the cluster.
  - `TRIGGER=shutdown`: SIGTERM arrives while `poll` is deserializing records. The script widens that interval with one slow deserialization.
  - `TRIGGER=error`: the listener throws an `Error`, here `NoClassDefFoundError`.
- **Cause:** in the first case `pollAndInvoke` discards the poll ("Discarding polled records, container stopped"), and in the second `run` leaves through `catch (Error)`. Neither reaches `handleOtherException`, so `PollGuard` does not seek. `wrapUp` closes the consumer, and `onPartitionsRevoked` calls `fixTxOffsetsIfNeeded`, which commits the position at the end of the poll. By reading, Spring behaves the same on Kafka.
- **Expected:** orders 1 to 21 after the restart.
- **Observed:** the shutdown skips 11 to 20, and the `Error` skips 5 to 10.
- **Repeats:** 2 of 2 runs with each trigger. `CONTROL=1` leaves `fixTxOffsets` off, and passes with both.
