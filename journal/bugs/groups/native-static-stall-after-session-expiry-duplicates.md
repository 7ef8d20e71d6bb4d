# A static member's rejoin started no check after an earlier expiry

- **Found by:** an independent reviewer of the second [fix for static members](native-buffered-offsets-duplicate-after-static-rejoin.md).
- **Showed:** the application resubscribed 48 s after a refusal, and a later transaction across a poll timeout committed its input twice.
- **Cause:** the rewind's exemption outlived the expired member.
- **Fix:** a request of an unknown member removes its check.
- **Test:** `TransactionalOffsetTest.refusesATransactionAcrossARejoinIfTheMemberExpiredDuringAnEarlierRewind`.
