# A stall directly after a refusal can commit input twice

Release 0.4.0 fixes every case here with [new epochs](../../decisions/join-epochs.md). The rest describes release 0.3.0.

- **Found by:** an independent reviewer of the second [fix for static members](native-buffered-offsets-duplicate-after-static-rejoin.md).
- **Showed:** the application stalled between a refusal and its next poll, and a second producer's open transaction committed its input twice.
- **Cause:** the client's poll timer started before the refusal, so the leave looks like the rewind.
- **Fix:** none. Without that exemption, an application that rewinds by resubscribing would never progress.
- **Test:** `TransactionalOffsetTest.refusesATransactionAcrossAStaticMembersResubscriptionAfterARefusal` is expected to fail. The coordinator gets the same leave and join there.
