# A quota on bulk producers starved a producer without a quota

- **Found by:** an independent tester of the quotas.
- **Showed:** beside 150 throttled producers with records of 1 MB, another producer completed a quarter of its records, after up to 49 s.
- **Cause:** a request waited for its quota after it had been read. The waiting requests filled `KAFKA_REQUESTS`, which then closed every connection with a partial request above 64 KiB.
- **Fix:** `KafkaFrameDecoder` checks and charges the quota of such a request when its header arrives, and reads nothing more while the quota is in debt. The request waits in the socket.
  The same load now holds 4 MiB of the budget, and the other producer's latency stays near 100 ms.
- **Failed attempt:** the first version passed the reproduction, but its budget grew to 40 of 48 MiB. A decoder's buffer kept the size of the previous request, so a waiting decoder now replaces it.
- **Limit:** a throttled connection can still hold one read, which is about 64 KiB. The first part of a kafkajs call above 17 MiB waits in memory.
- **Cost:** a large request is charged even if its client never completes it.
- **Test:** `ThrottledProducerIT`.
