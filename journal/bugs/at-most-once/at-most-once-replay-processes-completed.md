# A replay processed a record that had been reconciled

- **Found by:** an independent tester of the clients.
- **Showed:** an order that was reconciled as `INVALID_KEY` was charged in a replay.
- **Cause:** the completed range suppressed only reconciliation, not the claim.
- **Fix:** a record of the range is not claimed. That needs [ranges that identify their records](at-most-once-recreated-topic.md).
- **Test:** `AtMostOnceConsumerTest.doesNotProcessAReconciledRecordInAReplay`.
