# A batch listener lost its poll if an outage followed its own exception

- **Found by:** an independent reviewer of the Spring starter's fixes.
- **Showed:** 59 of 60 orders never reached the output.
- **Cause:** Spring's handler repeats such a batch in memory, and counted the aborts of these repetitions.
- **Fix:** a cluster failure ends the repetitions, and the batch is redelivered.
- **Test:** `ListenerErrorHandlerTest.recoversNoBatchIfAnOutageFollowsItsOwnFailure`.
