# A healthy broker discarded received `acks=0` records at the producer's close

- **Found by:** an independent tester of the stock clients.
- **Showed:** producers that flushed and closed stored 6,600 to 9,100 of 10,000 records. Kafka stored all.
- **Cause:** a connection runs 32 requests at once, and queues the others, also for a quota. The end of the stream discarded that queue. A proxy likewise stopped
  retrying a batch once its client had closed.
- **Fix:** `KafkaConnection.receiveEndOfStream` keeps the queue. A request that expects a response is abandoned as before, and one with `acks=0` is performed.
  The proxy asks the request whether it is abandoned, and not the connection. A close by the broker still discards the queue.
- **Limit:** a throttled client could leave a socket buffer of requests behind with each connection. So a closed connection's requests are discarded if they must wait for a quota while
  half of the request budget is in use. Performing them at once would have let any client evade its quota.
- **Cost:** none.
- **Test:** `UnacknowledgedProduceTest`.
