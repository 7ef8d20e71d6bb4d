# A resubscription in the retry of a refused transaction committed input twice

Release 0.4.0 fixes every case here with [new epochs](../../decisions/join-epochs.md). The rest describes release 0.3.0.

- **Found by:** an independent reviewer of the first [fix for static members](native-buffered-offsets-duplicate-after-static-rejoin.md).
- **Showed:** the application rewound by resubscribing, and resubscribed again with its next transaction open.
- **Cause:** every leave within the poll interval of a refusal counted as the rewind.
- **Fix:** only the first does. A transaction that is open during that one can still commit input twice.
- **Test:** `TransactionalOffsetTest.refusesATransactionAcrossAStaticMembersSecondResubscription`.
