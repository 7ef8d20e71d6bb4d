# `recover` failed while the survivors' disks were full

- **Found by:** a developer, in the simulator.
- **Showed:** two of a partition's three disks were lost, and the third was full. `recover` failed with "Some groups have no leader after 60 s".
- **Cause:** only the surviving voters removed the lost ones, and the metadata leader appoints only brokers with space in turn. Those copied the log, but still waited for the lost voters.
- **Fix:** if all best survivors are full, `recover` also makes one learner that has copied their log a voter, which then leads. A replica that lacks chunks exports its snapshot once `recover` has chosen it.
- **Second fix:** a reviewer showed that the learner and a full survivor outvoted an unreachable survivor, which then truncated 1,000 acknowledged records. A learner is now added only if every member's node has answered.
- **Rejected:** appointing the full survivor, which changes every failover. It would also be replaced before another replica votes.
- **Cost:** a field in an unreleased message. If the copy takes over 60 s, the command must be repeated.
- **Tests:** in `CompactedRecoveryTest`, `recoversFromASurvivorWhoseDiskIsStillFull`, `waitsForAnUnreachableSurvivorBesideAFullOne`, `recoversFromAFullSurvivorThatLacksChunks` and `recoversFromFullSurvivors`.
- **Open:** a second full survivor stays a learner until it has space (`CompactedRecoveryTest.restoresTheVoteOfASecondFullSurvivor`, expected to fail).
