# An election waited the whole voter timeout for a dead voter

- **Found by:** an independent tester of the elections, in the [fix for recent rollbacks](unwitnessed-rollback.md), before its release.
- **Shows:** controller 3 restarts while 1 is paused. Much later, 3 is killed and 2 restarts. A resolution then takes 6 s, and 13 s with timing settings that total 1 s.
- **Cause:** `RollbackGuard` awaited the run that had last taken part in a startup check until that run answered a probe. A run that had been replaced unnoticed, or had died in its start, never did. The timeout also grew with the timing settings beyond the promised 10 s.
- **Fix:** a run that confirms its log position replaces the recorded one (`PositionStore`), and repeated refusals of connections remove it (`ExitDetector`). One refusal is not enough, because it may answer an attempt from before the run listened.
  The timeout leaves six durable responses of the 10 s for the election and the resolution.
- **Cost:** with timing settings that total 1 s, a voter that starts slowly is awaited for only 4 s. The default stays 6 s. A voter whose machine fails during the start still costs the whole timeout, since it looks like a slow start.
- **Test:** `VoterTimeoutTest`, and [a script](../../reproductions/election-waits-for-dead-voter/README.md), which now takes 0.2 s.
