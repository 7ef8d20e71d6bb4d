# After an interrupt, `close` left every call in flight to reconciliation

- **Found by:** an independent tester of `AtMostOnceConsumer`.
- **Showed:** the successor reconciled 500 charged orders.
- **Cause:** the interrupt status that had stopped the loop also ended the wait in `close`. An interrupt during a rebalance did the same.
- **Fix:** the wait, the last write and the closing of the clients ignore interrupts, and then restore the status.
- **Cost:** an interrupted thread can take the 30 s of that wait to end.
- **Test:** `AtMostOnceConsumerTest.waitsForTheCallsInFlightBeforeItReleasesAPartition`.
