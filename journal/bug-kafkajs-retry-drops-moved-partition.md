# kafkajs drops records when a leadership moves (open)

- **Found by:** an independent tester, in a rolling restart.
- **Showed:** 8 of about 4,000 records of resolved calls were never stored.
- **Cause:** kafkajs 2.2.4 keeps a call's responses by broker, and its retry skips each broker that has answered, even if that broker now leads the failed partition.
- **No fix in the broker.** No broker acknowledges the dropped records, and none sees whether the call had requests to others.

| Rejected | Why |
|---|---|
| A non-retriable error | `send` rejects, but kafkajs refreshes no metadata, so later calls fail too, by its code for 5 minutes. That would also stop the callers that are safe today |
| Closing the connection, or another retriable error | By its code, each leads to the same retry. A crashed broker has no other answer |
| Changing the new leader's rack in Metadata, so that kafkajs forgets its answer | By its code, that duplicates the acknowledged partitions, and has no effect on the bootstrap server |
| Forwarding Produce to the new leader | It does not cover a crash or a closed connection, and needs a second write path. Not tried |

The manual gives the safe uses: one partition per call, or no retries.

**Tests:** in `ExternalClientsIT`, `kafkajsResendsToAMovedPartition` is expected to fail. `kafkajsKeepsAFormerLeaderAfterANonRetriableError` shows the first row, and `kafkajsDropsNothingWithOnePartitionPerSendOrWithoutRetries` the safe uses.
