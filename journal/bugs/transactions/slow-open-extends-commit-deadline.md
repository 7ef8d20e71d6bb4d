# A producer that opened during an outage could commit long after its timeout

- **Found by:** an independent reviewer of the commit deadline.
- **Showed:** after an open that waited 20 s for a quorum, a delayed commit succeeded 20 s after its timeout.
- **Cause:** the producer dates a log time by its request, so its deadlines were late by the whole wait, for up to 60 s.
- **Fix:** the producer [asks every shard for its log time](../recovery/idle-producer-reports-new-key-as-lost.md) after an interruption, and about a second after it opens.
- **Test:** `GatewayChangeTest.delayedCommitAbortsAfterAnOpenThatWaitedForAQuorum`.
