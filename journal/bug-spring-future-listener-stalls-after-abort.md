# A Spring listener that returns a future stalls after an abort (open)

- **Found by:** an independent reviewer of the Spring starter's fixes.
- **Showed:** after one aborted commit, the container delivered nothing more. No record was lost.
- **Cause:** by Spring's source, the container pauses until every record of its poll is acknowledged, and a rollback does not reset that.
- **No fix was built:** that state is private to the container, so the starter would have to restart it.
- **Test:** `ListenerErrorHandlerTest.redeliversToAListenerThatReturnsAFuture`, expected to fail.
