# An unsafe listener that used the injected producer could skip records

- **Found by:** a reviewer of release 0.4.0's journal.
- **Showed:** without a `transaction-id-prefix`, a batch listener or one with manual acknowledgements started without the starter's error handling.
  A refusal of the injected `OutcomeProducer` then counted as an attempt of its record, which it did not in release 0.3.0.
- **Cause:** only a transactional producer factory counted as evidence that the application writes to Verdict.
- **Fix:** an instantiated `OutcomeProducer` bean counts too. The bean is lazy, so its creation after the start stops the unsafe containers that are running.
- **Rejected:** restoring the wrappers of release 0.3.0, which [had eight known losses](../../decisions/spring-listener-forms.md).
- **Cost:** such an application no longer starts until it changes the listener, or lists it in `verdict.unmanaged-listeners`.
- **Limit:** a container that is stopped in this way finishes its current poll.
- **Test:** `ListenerFormsTest.refusesAnUnsafeFormBesideANativeProducer`, `stopsAnUnsafeFormWhenANativeProducerIsCreatedLater`.
