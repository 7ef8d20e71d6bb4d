# A deposed leader reported a truncation

- **Found by:** an independent tester.
- **Showed:** a consumer with committed offset 4105 resumed at 4103.
- **Cause:** OffsetForLeaderEpoch answered with the applied offset of an unconfirmed leader, whose successor had committed more of that epoch.
- **Fix:** a majority confirms the leadership before the offset is read.
- **Cost:** one round trip between brokers when a consumer validates its position, as after each failover.
- **Test:** `OffsetQueryTest.unconfirmedLeaderReportsNoEndOfItsEpoch`.
