# Only one of the transactions across a static member's rejoin was refused

- **Found by:** an independent reviewer of the first [fix for static members](native-buffered-offsets-duplicate-after-static-rejoin.md).
- **Showed:** with one producer per topic, the second committed its input twice.
- **Cause:** the refusal was per member.
- **Fix:** it is per partition.
- **Test:** `TransactionalOffsetTest.refusesEachPartitionOfARejoinedStaticMemberOnce`.
