hang

# After a restart, an election waits the whole voter timeout for a dead voter, which can exceed 10 s

- **Promise:** B2, G3 and G1 (a final answer within 10 s of a controller majority, with any valid `timing` settings). docs/guarantees.md section 3 promises a wait of 1 s for a silent voter, and of up to 6 s only for one that is starting. New in ffc004af.
- **Trigger:** controller 3 restarts while controller 1 is paused or cut off. The cluster is then healthy. At any later time, 2 is down, 3 is killed, and 2 restarts.
- **Cause:** two defects.
  1. `RollbackGuard.hasFailed` returns false whenever the recorded started run has not answered a probe, before it looks at the connection. Controller 1 missed the startup query of 3, so it keeps the *earlier* run, while `LinkProbe.respondedIdentity` names the later one. `hasResponded` is then false until 1 or 3 restarts, and 3 never counts as failed, even when its port refuses connections. The same holds for a run that dies during its start.
  2. `getVoterTimeoutNanos` is 5 (R + P) + 10 (R + D + P). That is 6 s by default, 8.25 s with the documented `timing.round.trip.ms=250`, and 11 s to 14.9 s when the settings total 1,000 ms. It is not limited by `PromiseLimits`.
- **Expected:** a final answer within 10 s after controllers 1 and 2 serve.
- **Observed:** 12.9 s and 12.7 s with R/D/P = 300/500/200 (2 of 2 runs). 6.2 s with the default settings (`NODE_SETTINGS=`). 0.4 s with `CONTROL=1`, which omits the pause, and 0.3 s before ffc004af.
