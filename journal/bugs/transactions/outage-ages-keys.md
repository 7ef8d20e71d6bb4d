# After an outage, a newer key gets `OUTCOME_LOST` or `EXPIRED` (open)

- **Found by:** a reviewer, by reading, and reproduced in the simulator.
- **Showed:** a key was created 20 s after a restore. All nodes then stopped for a minute, and its commit got `OUTCOME_LOST`. Likewise, a key that was closed at the end of its retention got `EXPIRED`. Nothing commits twice, and no answer becomes its opposite.
- **Cause:** the caller's clock measures a key's age, and log time measures that of a loss or a horizon. Log time stops during an outage, so the key appears to precede them.
- **No safe fix is known.** Only wall clocks span a stop of all controllers, and to them an outage looks the same as a restart with a forward step. Counting such a step would make a lost key appear to follow the loss, and commit it twice.
- **Not built:** controllers that run through an outage could log its length from their monotonic clocks. That would cover only a lost quorum, and needs a second clock, since timeouts and the resolve window use log time.
- **Test:** `KeyHorizonTest`: `keyCreatedAfterARestoreCommitsAfterAnOutage` and `keyClosedAtTheEndOfItsRetentionStaysClosedAfterAnOutage`, both expected to fail.
