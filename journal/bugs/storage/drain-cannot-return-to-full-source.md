# A drain of a failed destination did not return its moves to a full source

- **Found by:** an independent reviewer of the fixes for full disks.
- **Showed:** `broker drain` had no effect, and `broker unregister` was refused. No release had this bug.
- **Cause:** [full brokers are no destinations](drain-chooses-full-broker.md), even if they still have the replica.
- **Fix:** such a broker takes over if no other can.
- **Test:** `FullDiskTest.drainOfAFailedDestinationReturnsItsMovesToTheFullSource`.
