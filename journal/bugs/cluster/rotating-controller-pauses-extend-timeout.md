# Pauses of one controller at a time extended a stock transaction's timeout

- **Found by:** an independent tester, who once saw a timeout of 120 s take 206 s.
- **Showed:** in the simulator, up to 160 s if the brokers paused in turn too, as on nodes with both roles, or if the topic was deleted. With running brokers it took 120 to 123 s.
- **Cause:** a replica does not count its own pause, which may hide an outage. Once each replica of the partition and of the shard had paused, all were late.
- **Fix:** a shard's replicas send each other their measured ages every second, and keep the maximum (`TransactionAges`). All 40 simulated schedules,
  with pauses of 1.5 to 30 s, then took at most 122 s. Counting the log time that passed during a pause was rejected: a partition may have been offline meanwhile.
- **Cost:** one message of wire version 3, only while a stock transaction is older than 2 s. It carries at most 10,000 transactions; each replica measures the others alone.
- **Test:** `StockTransactionTimeoutTest.includesPausesOfOneControllerAndOneBrokerAtATime`.
