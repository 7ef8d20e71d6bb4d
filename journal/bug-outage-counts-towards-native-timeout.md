# An outage counts towards a native transaction's timeout

- **Found by:** the developer who fixed [the same for stock transactions](bug-outage-counts-towards-stock-timeout.md).
- **Shows:** a flushed transaction with a timeout of 60 s is `ABORTED` after a controller outage of 90 s. The answer is true and final,
  but promise 6 says that the timeout continues with the time that remained.
- **Cause:** the producer and the partitions keep a fixed deadline.
- **Open,** and no fix was built. `TimeoutSuspender` cannot simply include native transactions: `BlockingTimeouts` aborts one by setting
  the same deadline, and an attempt of `commitRecords` takes its deadline from the call, which an outage must not extend.
- **Test:** `NativeTransactionTimeoutTest.commitsAfterAnOutageBeyondItsTimeout`, expected to fail.
