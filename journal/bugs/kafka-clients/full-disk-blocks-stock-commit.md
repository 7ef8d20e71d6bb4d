# A stock producer waited for full controller disks instead of being refused

- **Found by:** an independent tester.
- **Showed:** a Java producer's commit waited for `max.block.ms`. In the simulator, its first write had no final answer after 30 s.
- **Cause:** the broker resent a registration that the shard had refused with `DISK_FULL`, and then gave the client a retriable error. A full partition's refusal was retriable too.
- **Fix:** both refusals fail a transactional write with an abortable error, and the shard's fails transactional offsets too. Connect's source tasks, which stop for good on that error, and producers without transactions still retry.
- **Rejected:** aborting a commit whose writes were all acknowledged, as the native client does. Flink commits after its checkpoint and cannot write those records again, so that commit waits for space.
- **Cost:** a short lack of space aborts transactions that used to outlast it, so a Spring listener on the stock producer needs [unlimited attempts](../../../docs/integration.md), as for a lost quorum. librdkafka still retries offsets that begin a transaction, because after a refusal it would abort without a request.
- **Test:** `FullDiskTest.fullControllerMajorityRefusesAKafkaTransactionsFirstWrite`, `fullBrokerMajorityRefusesAKafkaTransactionsWrite`.
