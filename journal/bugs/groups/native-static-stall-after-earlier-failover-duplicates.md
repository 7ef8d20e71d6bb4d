# A static member's rejoin started no check after a refusal by the next coordinator

- **Found by:** an independent reviewer of the second [fix for static members](native-buffered-offsets-duplicate-after-static-rejoin.md).
- **Showed:** after a rejoin, a change of coordinator and a refusal, a later transaction across a poll timeout committed its input twice.
- **Cause:** that coordinator did not know the poll interval, and took any later leave for the rewind.
- **Fix:** it exempts no leave, which can cost one more abort per partition.
- **Test:** `TransactionalOffsetTest.refusesATransactionAcrossARejoinAfterARefusalByTheNextCoordinator`.
