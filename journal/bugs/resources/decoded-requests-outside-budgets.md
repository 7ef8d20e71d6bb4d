# A Kafka request was charged only for its frame

- **Found by:** a review of the memory budgets. No exit was observed.
- **Cause:** an element of three bytes becomes two objects, in the request and in its response. So a waiting request of 15 kB could hold about 600 kB, on each of thousands of connections.
- **Fix:** each element counts as 128 bytes against `KAFKA_REQUESTS` until the response. A request with over 32 elements closes its connection if it would take that budget beyond twice its limit.
  Fetch is exempt, since its session is charged for its partitions and the request's objects are then dropped.
- **Cost:** a connection that pipelines wide Produce requests reaches its 8 MiB sooner.
- **Test:** `DecodedRequestTest`.
