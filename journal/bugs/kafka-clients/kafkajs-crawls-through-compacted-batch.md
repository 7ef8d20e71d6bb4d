# kafkajs passed a compacted batch at one offset per fetch

- **Found by:** an independent tester of the stock clients.
- **Showed:** it read 1 of 40,000 keys in 30 s and 11,000 fetches.
- **Cause:** a compacted batch keeps its offset range, and kafkajs continues behind its last record. A read at that offset returned the same batch, after which kafkajs advances by 1.
- **Fix:** a read skips a compacted batch that has no record from its offset on. The client gets the next batch or a gap marker, and read all keys in three fetches.
- **Cost:** a read that starts inside a compacted batch may decompress that batch once.
- **Test:** `CompactedPageTest`.
