# A request for a large transaction's records exhausted a node's heap

- **Found by:** an independent tester of the limits.
- **Showed:** `GET /v1/transaction?records=true` for 70 MiB in 80 partitions ended a node of 384 MiB with `OutOfMemoryError`.
- **Cause:** the node kept up to 1 MiB for each partition, copied the JSON several times, and charged no budget.
- **Fix:** a response has at most 3 MiB of positions and 3 MiB of records, counted with JSON's escape sequences, and a note names the omission.
  Eight times that size counts against `HTTP_BODIES` until the response is written. A request that finds the budget full gets status 503.
- **Cost:** only the command line shows the records of a larger transaction.
- **Test:** `HttpIT.boundsTheRecordsOfALargeCommitAndShowsAllPositions`.
