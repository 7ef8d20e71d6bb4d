# A Spring error handler that does not seek repeats a poll after a rollback

- **Found by:** an independent reviewer of earlier fixes.
- **Showed:** an outage during a dead letter's send committed 39 orders twice.
- **Cause:** after the listener's own exception the container retains the poll, and the rollback also seeks.
- **Attempt:** seeking after every failure removed it, but [stalled a partition](spring-nonseeking-handler-recovers-record-forever.md).
- **Fix:** the rollback processor does not seek if the handler left the records with the container. Each poll resets that flag, because a stale one would skip records.
- **Test:** `ListenerErrorHandlerTest.nonSeekingHandlerRepeatsNoRecordIfItsOwnFailureIsRolledBack`.
