# A deserializer's HTTP timeout sent valid orders to reconciliation

- **Found by:** an independent tester of the client fixes.
- **Showed:** 6 of 10 orders became `INVALID_KEY` while a schema registry was silent.
- **Cause:** [the list of network errors](at-most-once-blocked-by-one-record.md) lacked `HttpTimeoutException`.
- **Fix:** it has the JDK's other timeout, TLS and channel exceptions too. `IOException` cannot count, because parsers throw it.
- **Test:** `AtMostOnceConsumerTest.retriesADeserializersNetworkError`.
