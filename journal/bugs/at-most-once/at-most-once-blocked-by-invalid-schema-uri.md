# An invalid schema URI blocked an `AtMostOnceConsumer`

- **Found by:** an independent tester of the later fixes.
- **Showed:** one bad record was retried without end.
- **Cause:** [an earlier fix](at-most-once-drops-order-at-closed-connection.md) took every exception of the HTTP client for a network error.
- **Fix:** only its `IOException`s count.
- **Test:** `AtMostOnceConsumerTest.reconcilesARecordWithAnInvalidSchemaUri`.
