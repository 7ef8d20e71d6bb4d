# A controller with a shorter list did not see the removed controllers

**Found by** following the runbook from five controllers to three. The restarted controllers stayed at 503 on `/ready`, `health` reported an outage although commits succeeded, and commits stalled for 4.7 s while the third controller restarted.

**Cause.** A node takes its subscriptions and its controllers' addresses from its own setting `controllers`, but the removed controllers vote and lead until a majority has the shorter list.

- It hears no announcement of a log that a removed controller leads, so it sees no quorum there. A native client that adopts its list does not either: 7 of 20 simulated key lookups had no answer after 10 s.
- As a leader or candidate it reaches only the three that stay, which are exactly a majority of five. Once it leads a log, that log has no leader while the third one is down.

**The stall depends on the leaders.** A second run on real processes showed the false `/ready` and `health`, but no stall: none of 1,255 sequential HTTP commits failed or took over 0.7 s. Each restart followed the previous one by 15 s, and a restarted controller gets its leaderships back only after 30 s. With a pause of 40 s in the simulator, two of four logs had no leader 10 s after the third controller stopped.

**With both roles,** a restarted node could not send its votes to such a shard either, so 26 of 198 calls timed out while all five nodes ran. An independent tester of the operator's tools found that.

**Fix.** The setting remains the target membership, but is no longer the only source of addresses. A controller's description also names each voter of its local logs that the setting omits (`UnlistedControllers`), in a tagged field.
Connections, subscriptions, heartbeats, decision reads and the cluster's status use both lists. Targets, founding and `ControllerAgreement` use only the setting. The addresses are those that nodes report with their
positions, which the data directory already keeps, and which already exclude the original cluster of a clone.

**Tried, and not kept:** storing the previous setting in the file `location`, and forgetting each removed controller later. That needed another stored field and its own rule for clones, and it failed for a node that had stopped before its first save.

**Limits.** A client of release 0.4 ignores the field. A node that is only a broker has no log of voters, so it must still get the shorter list last, as the runbook says.

**Tests.** `ControllerListTest`.
