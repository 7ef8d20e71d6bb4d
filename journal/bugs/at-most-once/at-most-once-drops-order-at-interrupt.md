# An interrupt in a deserializer sent an order to reconciliation

- **Found by:** an independent reviewer of the client fixes.
- **Showed:** a deserializer that threw `InterruptedException` lost the thread's interrupt status, and its valid record was reconciled as `INVALID_KEY`.
- **Cause:** [the wrapper of checked exceptions](at-most-once-skips-after-checked-exception.md) turned it into a `SerializationException`.
- **Fix:** the wrapper restores the interrupt status, and a failure with an interrupt among its causes is always retried. The same review showed that the wrapper hid a `ClusterResourceListener`, and that a registry's 401 or 403, as for an expired token, was not retried. Both are fixed.
- **Test:** `UncheckedDeserializerTest`, `DeserializationRetriesTest.retriesAnInterruptWithoutATimeout`.
