# Without an error handler, a failing listener's record was skipped

- **Found by:** a reviewer of release 0.4.0's manual.
- **Showed:** after ten exceptions of the listener, or output that was too large, the group's offset passed a record without output.
- **Cause:** the starter kept Spring's default recoverer, which only logs.
- **Fix:** if the application has configured no handler and no rollback processor, the starter's recoverer stops the container and leaves the offset at the record.
- **Cost:** one record that always fails stops its listener. An application that prefers to skip it configures Spring's handler itself.
- **Limit:** a transactional container that is constructed without a factory keeps its processor, because Spring's default cannot be told from one that the application has set.
- **Test:** `ListenerErrorHandlerTest.stopsAtOrRecoversARecordAfterItsOwnFailures`, `skipsARecordIfTheApplicationHasChosenSpringsProcessor`.
