# `recover` split a partition whose majority was only unreachable

- **Found by:** an independent tester of the operator's tools.
- **Showed:** a partition moved to two new brokers while its third voter was down, and the former two got new disks. With the new brokers down, `recover` continued from the third: 0 of 1,000 records remained, and the new brokers halted at every start.
- **Cause:** the command judged by the outdated membership of the only replica that answered, and ignored the placement.
- **Fix:** it [waits for every broker of the placement](recover-halts-returning-learner.md).
- **Limit:** until they answer, the dry run still lists the group, beside the nodes that did not answer.
- **Test:** `LearnerRecoveryTest.waitsForUnreachableVotersThatTheSurvivorDoesNotKnow`.
