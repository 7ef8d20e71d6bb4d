# Offsets of 2 to 4 MiB never committed

- **Found by:** an independent tester of the clients.
- **Showed:** the transaction timed out, and the producer's other transactions aborted as `PRODUCER_LOST`.
- **Cause:** a group's offsets were one request, and a node closes a client's connection at a frame above 2 MiB.
- **Fix:** `GroupOffsets.splitOffsets` makes several requests. The client now checks the limit of 50,000 offsets, which a node sees only per request.
- **Test:** `TransactionTest.sendsLargeOffsetsInFramesThatANodeAccepts`.
