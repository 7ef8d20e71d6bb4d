# An unknown schema id blocked an `AtMostOnceConsumer`

- **Found by:** an independent tester of the later fixes.
- **Showed:** a registry's 404 for one record was retried without end.
- **Cause:** [an earlier fix](at-most-once-drops-order-at-truncated-response.md) took every failure of `HttpURLConnection` for a network error. More generally, any wrong guess of that kind blocked the partition for good.
- **Fix:** the statuses 400, 404, 410 and 422 do not count, and a guessed network error is retried for 5 minutes per record. A wrong guess in either direction now ends in `reconcileRecord`.
- **Cost:** a longer outage of the registry sends one record to reconciliation every 5 minutes, unless the deserializer throws a `RetriableException`.
- **Test:** `DeserializationRetriesTest`.
