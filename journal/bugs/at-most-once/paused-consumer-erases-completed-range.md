# A paused consumer erased the completed range

- **Found by:** an independent tester of the clients and connectors.
- **Showed:** after one consumer had been paused beyond its session timeout, a replay reconciled all 200 completed orders.
- **Cause:** the group of the ranges has no members, so the resumed consumer overwrote its successor's range. The next merge found a gap, and dropped the earlier part.
- **Fix:** a consumer reads the stored range before it writes, and keeps a longer one that another consumer wrote. A pause between those two steps is repaired at the next record, from a copy in the main group's offset, which only a member can write.
- **Cost:** one more round trip per poll, without an fsync.
- **Test:** `AtMostOnceConsumerTest.keepsTheRangeOfASuccessorWhenAPausedConsumerResumes` and `repairsAnOverwrittenRangeFromTheGroupsOffset`.
