# Full controllers made librdkafka's abort fatal on a new connection

- **Found by:** reading, and reproduced in the simulator.
- **Showed:** a transaction's first batch was refused for a full disk. After a reconnection, its abort got `INVALID_TXN_STATE`.
- **Cause:** the shard also refused [the record of the transaction's start](librdkafka-unknown-outcome.md), so the abort could have concerned the previous commit.
- **Fix:** that record uses the disk's reserve, as the abort does.
- **Cost:** one record per producer, since a full shard neither commits nor opens an epoch.
- **Test:** `TransactionV1Test.abortOfAnUnwrittenTransactionSucceedsOnANewConnectionWithFullControllers`.
