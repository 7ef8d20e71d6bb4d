# Deferred copies used the reserve that catch-up needs

- **Found by:** an independent tester of the fixes for full disks. It is a regression of 845f518.
- **Showed:** 448 MiB of deferred transactions committed on three brokers with 380 MiB free each. After one broker was killed, up to 10 of 32 partitions served no record.
- **Cause:** the leader admitted copies up to the limit at which followers refuse appends. Followers refused the last copies, and could not catch up with a new leader.
- **Fix:** copies stop at half of the reserve, or a quarter of the free space. Catch-up continues to three quarters, or half.
- **Cost:** [committed records wait for space](deferred-copies-exhaust-disk-reserve.md) sooner.
- **Test:** `DeferralTest.copiesLeaveAFollowerWithLessSpaceAbleToServeAFailover`.
- **Open:** a leader knows only whether a follower is full. One with far less space still refuses copies, and a quorum that needs it waits for space.
  `DeferralTest.copiesLeaveAFollowerWithFarLessSpaceAbleToServeAFailover` is expected to fail.
- **Attempt:** followers reported whether their own budget admits a copy, and the leader copied only while every reachable voter did. That test passed. But one
  follower with 10 MiB then stopped a delivery for which the other two replicas had 300 MiB each, which is [the deadlock](deferred-commit-deadlocks-full-disk.md) without a second fault.
  Copies that a follower cannot store either wait for it or leave it behind, as ordinary writes do, so this was dropped.
  `DeferralTest.copiesAreDeliveredWithoutAFollowerThatCannotStoreThem` fails with it.
