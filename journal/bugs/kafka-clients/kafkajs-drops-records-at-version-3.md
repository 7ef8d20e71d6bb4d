# kafkajs dropped records at cluster version 3 (fixed, except beside brokers of release 0.3)

- **Found by:** an independent tester of the stock clients.
- **Showed:** with `cluster.version.max=3`, a drain between two calls lost 4 of 24 acknowledged records. Release 0.3.0 lost none.
- **Cause:** the [proxy](../../decisions/kafkajs-proxy.md) needed cluster version 4, and the guard of 0.3.0 was deleted.
- **Fix:** the proxy needs only [wire version 5](kafkajs-proxy-of-release-0.4-duplicates.md) between the brokers. An upgraded broker now always forwards, and names a proxy unless some broker may run 0.3 (`ProxySupport`).
  So a rise of the cluster version changes nothing for kafkajs. While there is no proxy, `UpgradeGuard` restores the first rule of the former guard.
- **Cost:** at version 3, each event loop keeps a connection to every broker.
- **Tests:** in `KafkaProxyTest`, `upgradedBrokersAreProxiesAtClusterVersion3` and `newLeaderRefusesOneRequestWhileThereIsNoProxy`.

## Still open: the upgrade from 0.3

A broker of 0.3 names the real leaders, and accepts no forwarded operation. A producer keeps those leaders until it next asks, and nothing makes it ask except a failed call.

One controller and three brokers were upgraded from 0.3.0 in turn, and a broker was killed 5 s later. 24 producers, half of them idempotent, wrote about 100,000 records
in calls to three or nine partitions. Three clusters shared four cores. Each cell has the lost records of separate runs.

| Build | While the brokers restart | When the last one returns | At the kill |
|---|---|---|---|
| 0.3.0, restarted without an upgrade | 16, 30 | included on the left | 11, 6 |
| No guard | 102, 84, 80 | 0, 1, 1 | 4, 0, 2 |
| The guard (kept) | 19, 15, 40 | 2, 0, 0 | 1, 0, 15 |
| The guard, and each broker refuses a connection's first request once proxies begin | 5, 22, 22 | 0, 11, 0 | 0, 0, 0 |

The last row is the likeliest of the options that had been rejected on paper. It protects the later failure, but it loses records without any fault, as predicted: the brokers switch at different times,
so one refuses its part of a call after the proxy has answered another. If only the proxy refused, nothing would be lost, but the other parts would be written twice, also by idempotent producers. That was not built.

**Failed attempt:** proxies first began when the last broker of 0.3 stopped. The calls that this stop failed were then retried at a proxy that had answered. Without a guard, that step lost 74 and 53 records, and every variant wrote 5 to 19 idempotent records twice.

The remedy remains one partition per call during that upgrade. An upgrade from 0.4 at cluster version 4 keeps the proxy throughout.
It is a limit, since [an independent review](../../experiments/review-of-unfixable-issues.md) found no fix either.
