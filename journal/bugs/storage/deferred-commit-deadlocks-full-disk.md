# A deferred commit kept a full disk full

- **Found by:** an independent tester of the fixes for full disks.
- **Showed:** a committed transaction of 12 MiB was never delivered, with 361 MiB free.
- **Cause:** its copies exceeded an event loop's [fixed allowance](deferred-copies-exhaust-disk-reserve.md) and waited for space, while retention waited for its marker.
- **Fix:** copies are admitted by the leader's [free space](partition-catch-up-exhausts-reserve.md). A larger allowance would still have ignored it.
- **Cost:** copies that do not fit in half of the reserve still wait, as does their partition's retention, until space is added or a topic is deleted.
- **Test:** `DeferralTest.copiesThatFitInTheDiskReserveAreDelivered`.
