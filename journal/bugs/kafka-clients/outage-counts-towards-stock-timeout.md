# An outage counted towards a stock transaction's timeout, and restarts stopped it

- **Found by:** an independent reviewer of [an earlier fix](../transactions/elections-restart-orphan-timeout.md).
- **Showed:** a pause of two controllers for 33 s aborted open transactions with a shorter timeout, which loses a Flink checkpoint. So did
  a partition's outage that one replica outlived. Conversely, a transaction never expired while its brokers restarted less than 5 s apart.
- **Cause:** a running replica kept a fixed deadline, so only a restart continued with the remaining time, as promise 6 states. The shard's own
  measurement included its outages too. A leader logs the remaining time every 5 s, and the shard left the timeout to any partition that inquired.
- **Fix:** every replica extends the deadline during an outage of the partition or the shard, and by its own pauses (`TimeoutSuspender`).
  The shard excludes its own outages, and aborts an expired transaction whether or not a partition inquires.
- **Two regressions,** found by an independent reviewer: the first version took the partition's quorum only from the metadata, so a failed
  replica that was still being added suspended the timeout indefinitely. A leader now uses its own quorum too. And it counted
  every short pause as an outage; now only one beyond the broker timeout does.
- **Cost:** after an outage, an abandoned transaction blocks readers for its remaining time. Brokers scan their open transactions each second.
- **Limits:** an outage counts until it is detected, for about 3 s. Each partition measures for itself, so an available one counts the outage of another.
  A native transaction's timeout, which its producer enforces too, is [not extended](../transactions/outage-counts-towards-native-timeout.md).
- **Tests:** `StockTransactionTimeoutTest`.
