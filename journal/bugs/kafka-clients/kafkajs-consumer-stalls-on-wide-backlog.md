# A kafkajs consumer with a backlog in many partitions made almost no progress

- **Found by:** an independent tester of the stock clients.
- **Showed:** it read 27 of 1,200 partitions in 75 s, with 48 group joins and 8.3 GB of traffic.
- **Cause:** the proxy read every partition at once without reserving memory, and dropped what exceeded the session's budget. A leader with a full send buffer reported a read
  as not started, so the proxy repeated it until it failed, and kafkajs then discarded the whole response.
- **Fix:** a read that may find a backlog reserves 1 MiB first, and its records are always kept. The other partitions wait in order. Only a read at a partition's end reserves nothing,
  and records that it cannot keep become a backlog. A full send buffer gets the read's offsets, with the same effect. The consumer then read all partitions in 27 s, with one join.
- **Cost:** about 16 reads of a backlog run at once, which limits a catch-up to about 4 MiB per round trip between brokers if the batches are small.
- **Test:** `KafkaProxyTest.readsAWideBacklogFromItsLeadersOnce`.
