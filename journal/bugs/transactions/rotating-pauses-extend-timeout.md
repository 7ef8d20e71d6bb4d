# Pauses of one broker at a time extended a stock transaction's timeout

- **Found by:** an independent reviewer of [an earlier fix](../kafka-clients/outage-counts-towards-stock-timeout.md).
- **Showed:** in cluster version 2, a timeout of 120 s took up to 150 s.
- **Cause:** each replica added its own pauses to the deadline, although the others had kept the partition available.
- **Fix:** a replica does so only from cluster version 3 on, where the shard enforces the timeout too.
- **Cost:** in cluster version 2, a pause of all brokers counts towards the timeout, as in 0.2.
- **Test:** `StockTransactionTimeoutTest.includesPausesOfOneBrokerAtATime`.
