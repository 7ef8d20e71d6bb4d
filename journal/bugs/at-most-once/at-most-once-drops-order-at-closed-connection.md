# A schema registry's closed connection sent valid orders to reconciliation

- **Found by:** an independent tester of the later fixes.
- **Showed:** 10 of 10 orders became `INVALID_KEY`.
- **Cause:** the JDK's HTTP client reports that as an `EOFException`, which parsers throw too.
- **Fix:** an exception that the HTTP client's module created counts as a network error. Other libraries' own exceptions cannot be recognized, so the manual names `RetriableException`.
- **Test:** `AtMostOnceConsumerTest.retriesADeserializersNetworkError`.
