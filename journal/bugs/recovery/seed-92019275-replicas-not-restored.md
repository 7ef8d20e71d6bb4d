# The simulator took a long compaction pass for replicas that were not restored

- **Found by:** the simulator, at 26c69d3f.
- **Showed:** `verdict simulate --seed 92019275 --seeds 1` timed out after 25 s while it waited until all replicas are restored.
- **Cause:** the check, not the server. It needed an instant at which all replicas of every group have the same applied index. A partition's follower applies its entries every 200 ms while appends continue, and a compaction pass appends one chunk per round trip.
  With the seed's 1 KiB chunks, one pass appended 804 chunks in 28 s, and another 576 in 18 s. Every replica voted from 11 s into the wait, and at the timeout none lacked more than one of its leader's entries. The applied indexes were equal after 29 s.
- **Introduced:** not after 48e58456. With the check of that commit, `acceptsFollowersThatTrailARunningPass` fails there with the same message. Later commits only changed the seed's history.
- **Fix:** the 25 s still apply to every group's voters, and to equal applied indexes in every group without a running pass. If a pass is running at the deadline, each replica must from then on have applied what any had 1 s earlier, and the indexes must be equal within another 25 s.
  A seed that passed keeps its history.
- **Review:** an independent reviewer confirmed that the former check was wrong, since no promise limits a pass's duration. The first replacement tested the lag only at the deadline, and accepted a follower that stalled from 24.3 s to 45 s. The reviewer approved it on the condition that every later poll tests the lag, as it now does.
- **Cost:** the check accepts compaction that continues for 25 to 50 s after the faults.
- **Limits:** like the former check, it accepts a cleaner that repeats short passes forever. About 6% of the seeds with such a long pass can still fail falsely, if another group's indexes differ at the deadline.
- **Later runs:** the seed passes on release 0.3.0, and with the memory budgets of 0.4.0.
- **Test:** `ConvergenceCheckTest`. It also shows that a stalled follower and a longer pass are rejected.
