# A native transaction commits input twice if its group is recreated with an equal epoch

Release 0.4.0 fixes every case here with [new epochs](../../decisions/join-epochs.md). The rest describes release 0.3.0.

- **Found by:** the independent reviewer who found [the case of a lower epoch](native-lower-epoch-of-recreated-group-duplicates.md), from the code. Its fixer reproduced it on real nodes.
- **Showed:** a dynamic KIP-848 consumer exceeded `max.poll.interval.ms` between two polls of one transaction, and a classic member joined and left the empty group.
  The consumer rejoined with the same member id and epoch 2 again, and polled the same record. Both copies committed, also with the client from before the fix for a second member's offsets.
  `KafkaProducer` committed one. Without the classic member, the transaction aborted.
- **Cause:** the native client keeps offsets until the commit call, so the rejoined consumer's fetch does not wait for them, and both polls have equal group metadata.
- **Fix:** none was built. The client cannot detect the rejoin. The coordinator's [check for static members](native-buffered-offsets-duplicate-after-static-rejoin.md) could also cover a dynamic member that returns with an earlier epoch.
- **Test:** `RecreatedGroupTest.abortsANativeTransactionAcrossARejoinWithAnEqualEpoch`, expected to fail.
