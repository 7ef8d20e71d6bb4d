# A new producer refused a third of its calls on a cluster with spare capacity

- **Found by** an independent tester of the native producer ([script](../../reproductions/new-producer-refuses-surge-below-capacity/README.md)). The [new credit rule](../../decisions/credit-feedback.md) caused it.
- **How it showed.** With 50 ms of jitter, a producer that began with 3,000 calls/s had 6,500 refusals. The cluster had just carried 5,000/s.
- **Cause.** A first load is a surge, during which the producer learned no latency. Its credit time thus started below the path's latency, and it took that latency for a queue.
- **Fix.** If no commit has been fast and no node reports a queue, the recent latency counts as the path's. A backlog that only the surge's own limit causes refuses nothing before 5 s.
- **Failed attempt.** Taking the first commit's latency as the path's learned the connection's setup. The seeds of the large records' overload with a p99 above 500 ms rose from 10% to 17%. Using the recent latency although a commit had been fast did the same.
- **Limit.** A new producer on a slow network whose nodes all grant reduced credit still starts with that grant.
- **Test:** `CongestionTest.refusesNoSurgeThatAnUnloadedClusterWithASlowNetworkCanServe`. Two of its three cases fail without the fix.
