# An outage counted towards a native transaction's timeout

- **Found by:** the developer who fixed [the same for stock transactions](bug-outage-counts-towards-stock-timeout.md).
- **Showed:** a flushed transaction with a timeout of 60 s was `ABORTED` after a controller outage of 90 s. The answer was true and final,
  but promise 6 says that the timeout continues with the time that remained.
- **Cause:** the producer and the partitions kept a fixed deadline.
- **Fix:** the producer extends its deadline while the shard or a participant has no quorum, but not by its own pauses. `TimeoutSuspender` includes native
  transactions, except one that has voted or has exceeded its blocking timeout.
- **Cost:** after an outage, a running producer's abandoned transaction blocks readers for its remaining time. Their bound holds, because an available partition
  with an available shard ignores the producer's extensions, and the producer ignores a single broker's pauses.
- **Limits:** those of stock transactions. An outage also counts while a flush or a commit call waits: nothing else ends a flush, and promise 1 bounds a commit.
  A producer cannot tell its own isolation from an outage, so that extends a transaction without flushed records. Released clients keep their fixed deadline.
- **Tests:** `NativeTransactionTimeoutTest`. The independent check's `EXPIRED_COMMIT` required the old behaviour; it now subtracts the declared outages, and nothing else.
  An independent reviewer judged that weaker: a declared outage includes time with a quorum, in which a late commit goes unnoticed. No stricter form has been built.
