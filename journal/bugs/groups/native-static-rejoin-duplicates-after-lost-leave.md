# Input committed twice if a static member's leave was lost

- **Found by:** an independent reviewer of the first [fix for static members](native-buffered-offsets-duplicate-after-static-rejoin.md).
- **Showed:** the coordinator was paused or killed as the poll interval expired, and both copies committed.
- **Cause:** only the leave started the check, and the Java client does not repeat it.
- **Fix:** the join starts it.
- **Test:** `TransactionalOffsetTest.refusesATransactionAcrossAPromptRejoinOfAStaticMember`.
