# `recover` continued a partition by an outdated placement

- **Found by:** an independent reviewer of [the wait for every replica](recover-halts-returning-learner.md).
- **Showed:** the surviving controller and a partition's source both missed its move. The destination was down, and the command timed out. When the destination returned, the source continued alone: 0 of 1,000 records remained, or the destination halted at every start.
- **Cause:** the first pass overrode the partition's membership together with that of the metadata log, so it waited only for the outdated placement. The override stayed in memory after the failure.
- **Fix:** partitions are recovered only after the metadata recovery has ended, which waits for every broker. A repeated command finds the metadata log intact but its placements still outdated, so it waits too if a broker's registration is invalidated.
- **Cost:** while a metadata recovery waits for a broker, no partition is recovered. None could get a leader then anyway.
- **Test:** `LearnerRecoveryTest.waitsForADestinationThatTheSurvivingMetadataLacks`, with one and two failed commands.
