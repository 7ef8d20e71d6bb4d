# A kafkajs call above 17 MiB never succeeded

- **Found by:** an independent tester of the stock clients.
- **Showed:** a call of 24 MB to 30 partitions, which release 0.3.0 stored, failed with a connection error.
- **Cause:** kafkajs sends one request to each leader, and its proxy is the leader of every partition.
- **Fix:** `ProduceSplitter` turns a larger request into one request per partition while it arrives, and merges the responses. The connection's limits on pipelining
  then bound its memory, whatever its size. One failed part still fails the whole call.
- **Rejected:** a higher limit. A request is buffered and copied whole, so 100 MiB would not fit the request budget of a heap below 1 GiB.
- **Cost:** none for smaller requests.
- **Tests:** `ProduceSplitterTest` and `ExternalClientsIT.kafkajsSendsACallAboveTheRequestLimit`.
