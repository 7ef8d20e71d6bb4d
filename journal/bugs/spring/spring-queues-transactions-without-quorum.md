# Without a quorum, `KafkaTemplate` blocked for 60 s

- **Found by:** an independent tester of the clients and connectors.
- **Showed:** the first transaction was refused in 11 ms, and the next waited for `max.block.ms`.
- **Cause:** Spring discards a refused producer, and opening its replacement waited for the quorum.
- **Fix:** the starter's `quorum.timeout.ms` defaults to 1000.
- **Cost:** a transaction that begins before the cluster is up is refused too.
- **Test:** `SpringProducerTest`.
