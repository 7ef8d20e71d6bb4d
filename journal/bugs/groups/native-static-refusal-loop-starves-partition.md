# One resubscription of a static member started a loop of refusals

- **Found by:** an independent reviewer of the first [fix for static members](native-buffered-offsets-duplicate-after-static-rejoin.md).
- **Showed:** with one transaction per partition, one partition committed nothing for 20 s.
- **Cause:** another partition's commit erased the refusal, so the rewind counted as a new leave.
- **Fix:** the check outlives admitted transactions.
- **Test:** `TransactionalOffsetTest.refusesEachPartitionOfARejoinedStaticMemberOnce`.
