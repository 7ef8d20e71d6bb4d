# `recover` split the groups of added controllers

- **Found by:** an independent reviewer of [the wait for every replica](recover-halts-returning-learner.md).
- **Showed:** controller 3 missed the addition of 4 and 5. Then 1 and 2 lost their disks, and 4 and 5 were down. The command continued from 3. Controllers halted at every start, and committed keys were `NOT_FOUND`.
- **Cause:** the metadata log and the shards waited only for the members that the best answering replica knew.
- **Fix:** they also wait for every node in `controllers`.
- **Limit:** the command takes that list from one node. If that node's configuration lacks the added controllers too, the command cannot know them.
- **Test:** `LearnerRecoveryTest.waitsForAddedControllersThatTheSurvivorDoesNotKnow`.
