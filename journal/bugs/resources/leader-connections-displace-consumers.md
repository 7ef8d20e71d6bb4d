# Direct connections of producers locked consumers out

**Symptom.** With 10,000 producers at 3 calls/s on 12 brokers of 384 MiB, the history check failed with 569 stalled readers. After two demoted brokers got their
partitions back, a consumer received nothing from those partitions for up to 60 s.

**Cause.** Nine writes per second justify direct connections to 12 leaders, so every producer opened them. Each broker reached its limit of 9,504 clients,
and closed the consumer's new connection. The slots became free only when the idle producers closed their connections.
The producers that were refused also retried, and the handshakes took enough CPU to stall the cluster for 10 s.

**Wrong guesses.** The 60 s suggested a transaction's timeout, and the start of the stall suggested the profiler. A broker's heap histogram, with 9,550 sockets, showed the cause.

| Option | Assessment |
|---|---|
| A higher write rate before connecting | The number of connections would still follow the producers, whatever the limit is |
| The leader refuses a connection that is marked as optional | The handshake's records cannot change, and each refusal costs a handshake |
| The leader closes a direct connection for a new client | It would abort that producer's open transactions |
| **The gateway's status says when a quarter of its slots is used** | A producer connects to all leaders or to none, so its gateway is a sample of them. A status is at most one probe old, and the other three quarters absorb what opens meanwhile |

**Result** (`workloads/many-producers` on the medium setup, one run each): the check passes, the commit p99 of a typical second fell from 60-140 ms to 30-45 ms, and the refusals from 672,000 to 44,000.

**Test.** `LeaderConnectionsIT`. Clients of release 0.3.0 ignore the new field.
