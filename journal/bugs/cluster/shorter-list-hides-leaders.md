# A controller with a shorter list does not see the removed controllers (open)

**Found by** following the runbook from five controllers to three. The restarted controllers stayed at 503 on `/ready`, `health` reported an outage although commits succeeded, and commits stalled for 4.7 s while the third controller restarted.

**Cause.** A node takes its subscriptions and its controllers' addresses from its own setting `controllers`, but the removed controllers vote and lead until a majority has the shorter list.

- It hears no announcement of a log that a removed controller leads, so it sees no quorum there. A native client that adopts its list does not either: 7 of 20 simulated key lookups had no answer after 10 s.
- As a leader or candidate it reaches only the three that stay, which are exactly a majority of five. Once it leads a log, that log has no leader while the third one is down.

**The stall depends on the leaders.** A second run on real processes showed the false `/ready` and `health`, but no stall: none of 1,255 sequential HTTP commits failed or took over 0.7 s. Each restart followed the previous one by 15 s, and a restarted controller gets its leaderships back only after 30 s. With a pause of 40 s in the simulator, two of four logs had no leader 10 s after the third controller stopped.

**Not fixed.** A node would have to keep the address of every current voter, whatever its setting says, and give that set to clients. That changes how every node and client finds the controllers. A relaxed `/ready` would be wrong, because the node really cannot reach those leaders. The runbook states the effects.

**Tests.** `ControllerListTest`: `commitsAfterEachStepOfARemoval` passes, and three tests are expected to fail.
