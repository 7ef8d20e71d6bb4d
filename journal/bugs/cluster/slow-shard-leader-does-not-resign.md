# A shard leader with a very slow processor did not resign

- **Found by** writing a test for the known issue about one slow controller, in the simulator. It has not been seen on real processes.
- **How it showed.** At 3 ms per message, the followers reported the leader as `SLOW` after 5 s, but it still led 6 s later, and admitted calls ended as `UNKNOWN`.
- **Cause.** A leader resigns on its own judgement, which needs 3 s of evidence. Its iterations took 1 to 2 s, of which each sample counted at most 200 ms, on a clock that omits long iterations.
- **Fix.** `GroupHealth` gives `ProvenLoad` monotonic time, and a sample also covers the node's queue delay. A pause is no queue delay, so it still counts for at most 200 ms.
- **Test:** `ControllerLeadershipTest.leaderWithASlowProcessorResignsDespiteItsLongIterations`. One of its three cases fails without the fix.
- **Open.** The 3 s still delay and refuse calls (`OverloadKnownIssuesTest.commitsWithinASecondWhenTheShardLeadersProcessorBecomesSlow`).
