# A listener skipped records whose send was acknowledged after its timeout

- **Found by:** an independent tester of the Spring starter.
- **Showed:** on a slow network, `send().get(250 ms)` timed out, and the listener rethrew after a cleanup of 700 ms. Spring skipped 2 of 5 orders.
- **Cause:** a timeout counted as an outage only if a write was still unacknowledged at the rollback. That inferred the past from a later state.
- **Fix:** a timeout counts as an outage whenever the thread has uncommitted output that the cluster has not rejected. Another transaction that commits during
  the cleanup does not clear that state. The producer's flag for unacknowledged writes is deleted.
- **Rejected:** counting every timeout as an outage. A listener that has sent nothing, or has committed, would never reach its error handler.
- **Cost:** if a listener sends and then times out on another future, its record is redelivered without a limit. The two exceptions are identical.
- **Test:** `ListenerErrorHandlerTest.redeliversARecordWhoseSendWasAcknowledgedAfterItsTimeout`.
