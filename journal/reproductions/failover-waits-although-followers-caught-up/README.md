hang

# A failover stops all commits for the whole voter timeout although no running controller has restarted

- **Promise:** B2, G1 and G3 (10 s with any valid `timing` settings), and docs/guarantees.md section 3: only a majority that needs "a restarted replica, which has not caught up yet" waits. New in ffc004af.
- **Trigger:** one of three controllers is killed during its startup check, and stays down. At any later time, a leader resigns without a successor (`fault inject depose`).
- **Cause:** `RollbackGuard.markVerified` runs only in `Follower.close` and `becomeLeader`. A pre-vote does not end the follower's role, so a follower that has been caught up for any length of time counts as unverified in pre-votes until its group's term first changes. The majority then waits for the dead controller, for which `hasFailed` is never true: its recorded run has answered no probe, and refused connections are ignored (see `../election-waits-for-dead-voter`). Groups whose term had already changed elected at once.
- **Expected:** a failover within about 1 s.
- **Observed:** 6.0 s with the default settings (also in a second harness, where commits got `NO_QUORUM`), and 12.5 s with `NODE_SETTINGS="timing.round.trip.ms=300 timing.disk.stall.ms=500 timing.process.pause.ms=200"`. 0.8 s with `CONTROL=1`, and 0.8 s before ffc004af. With five controllers, a killed or paused leader (`FAULT=KILL` or `STOP`) caused no delay in one run each; that election needs no pre-vote.
