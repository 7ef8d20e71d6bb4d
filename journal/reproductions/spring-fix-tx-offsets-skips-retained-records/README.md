loss

# With `fixTxOffsets` and `seekAfterError=false`, a listener commits past the record that it is still retrying

- **Promise:** I2 and I3: a record listener without container transactions processes each record at least once, and the starter refuses the forms that can skip records. docs/kafka-compatibility.md recommends `fixTxOffsets`.
- **Trigger:** a container without transactions has `fixTxOffsets`, and a `DefaultErrorHandler` with `setSeekAfterError(false)` and unlimited attempts. One record fails, and the application gets SIGTERM while it is retrying that record.
- **Cause:** the container keeps the rest of the poll in `remainingRecords` instead of seeking, so the consumer's position stays at the poll's end. The next `fixTxOffsetsIfNeeded` commits that position. This happens while the container runs, so `PollGuard.isClosing` does not apply. `ListenerForms` refuses `pauseImmediate` for the same mechanism, but not this handler. The defect is Spring's. Returning true from `VerdictErrorHandler.seeksAfterHandling` with `fixTxOffsets`, or refusing the combination, should fix it.
- **Expected:** orders 1 to 21.
- **Observed:** `1 2 3 4 21`.
- **Repeats:** every run, with Spring Kafka 4.2.0 and 3.3.16. `CONTROL=1` leaves `fixTxOffsets` off, and passes.
