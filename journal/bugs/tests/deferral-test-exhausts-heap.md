# `DeferralTest` exhausted a heap of 2 GB

A reviewer's `mvn verify` failed on a machine with 8 GB. A heap dump showed that the test retained the memory:

| Holder | MiB |
|---|---|
| Pages of simulated disks, visible and durable | 1,566 |
| Their unsynced writes | 113 |
| Entry caches of the brokers of two clusters | 227 |
| The test's own batches | 55 |

A simulated file stored each synced page twice. JUnit's argument converter also kept the first instance of a parameterized test, and with it a whole cluster, while the second ran.

`SparseBytes` now shares equal pages, and copies one before a write. The parameterized test became two plain ones with the same values. The class passes with `-DargLine=-Xmx1400m`.
