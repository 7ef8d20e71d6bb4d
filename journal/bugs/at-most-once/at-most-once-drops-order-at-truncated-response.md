# A truncated registry response sent valid orders to reconciliation

- **Found by:** an independent tester of the later fixes.
- **Showed:** 10 of 10 orders became `INVALID_KEY`.
- **Cause:** `HttpURLConnection` reports that as a plain `IOException`, which [an earlier fix](at-most-once-drops-order-at-closed-connection.md) recognized only from the other HTTP client.
- **Fix:** one from `sun.net` counts too.
- **Test:** `AtMostOnceConsumerTest.retriesADeserializersNetworkError`.
