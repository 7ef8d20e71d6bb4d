# A kafkajs call above 17 MiB never succeeded

- **Found by:** an independent tester of the stock clients.
- **Showed:** a call of 24 MB to 30 partitions, which release 0.3.0 stored, failed with a connection error.
- **Cause:** kafkajs sends one request to each leader, and its proxy is the leader of every partition.
- **Fix:** `ProduceSplitter` turns a larger request into one request per partition while it arrives, and merges the responses. The connection's limits on pipelining
  then bound its memory, up to a size of 1 GiB. One failed part still fails the whole call.
- **Rejected:** a higher limit. A request is buffered and copied whole, so 100 MiB would not fit the request budget of a heap below 1 GiB.
- **Bugs of the first version:** each part waited for the quota that the earlier parts had used, so the call timed out and was stored repeatedly, as an independent tester found. Only the first part
  waits now. The decoder also awaited the API key behind an invalid length, which `KafkaProtocolIT` showed.
- **Cost:** none for smaller requests.
- **Tests:** `ProduceSplitterTest` and `ExternalClientsIT.kafkajsSendsACallAboveTheRequestLimit`.
