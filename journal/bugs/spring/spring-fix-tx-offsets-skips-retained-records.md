# With `fixTxOffsets` and `seekAfterError=false`, a listener committed past the record that it was retrying

- **Found by:** an independent tester of the fixes for [dropped polls](spring-fix-tx-offsets-skips-poll-at-stop.md).
- **Showed:** a shutdown during the retries of order 5 skipped orders 5 to 20.
- **Cause:** such a handler keeps the rest of the poll in memory, and `fixTxOffsets` commits the consumer's position behind it.
- **Fix:** the starter refuses that combination. In a transactional container it already seeks for the handler.
- **Rejected:** seeking for the handler here too. One that implements only `handleOne` would then skip the record.
- **Test:** the form "without seekAfterError" of `ListenerFormsTest`. The script's application no longer starts, so the script reports a harness failure.
