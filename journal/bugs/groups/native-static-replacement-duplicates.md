# Input commits twice if another consumer used a stalled static member's instance id

Release 0.4.0 fixes every case here with [new epochs](../../decisions/join-epochs.md). The rest describes release 0.3.0.

- **Found by:** an independent reviewer of [the fixes for static members](native-buffered-offsets-duplicate-after-static-rejoin.md).
- **Showed:** a second consumer joined with the instance id and closed. The first rejoined with its former id and epoch, and its open transaction committed one input twice.
- **Cause:** the replacement removes the member id, so the rejoin starts no `BufferedOffsetsCheck`, and removes an existing one. That removal is a regression of [the fix for an expired member](native-static-stall-after-session-expiry-duplicates.md), which stays because its trigger needs no second consumer.
- **Fix:** none was built. Starting the check for a join that takes over an instance id after its own leave is untried.
- **Test:** `TransactionalOffsetTest.refusesATransactionAcrossAReplacementOfItsStaticMember` is expected to fail.
