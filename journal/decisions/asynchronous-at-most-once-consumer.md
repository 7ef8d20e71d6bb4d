# Claiming each record when its call starts

**Problem.** `AtMostOnceConsumer` claimed a whole poll, and waited for its slowest call. With 0.1% of a 200 ms gateway's calls at 3 s, it charged
650 of 2,000 orders a second. A gateway that refused for 5 s sent 10,488 orders to reconciliation, and a kill sent 466 that were never attempted.

**Design.** The polling thread queues records and starts one task per record (`DeliveryQueue`). Both handler interfaces use that queue and one state machine (`Delivery`).
A record counts against the limit until its completion is stored, so that limit also bounds what a crash reconciles.

| How to release a claim | Verdict |
|---|---|
| Keep it, and repeat the call | A kill during a gateway's outage reconciles every waiting order |
| Delete the key on the server | Keys would no longer be final, for every user of them |
| Note it in the offset's metadata | A former member can overwrite that, and a second record with the key cannot see it |
| Keys with an attempt number | An application's own key could equal one |
| Two keys that contain the claim's handle | Chosen. It needs no server change, and the ACLs of the key's prefix cover it. A successor walks the chain with two requests per attempt |

**Completions beyond the prefix** are intervals in the offsets' metadata. About 970 fit. Further ones stay in flight, so the bound holds; the earliest
record always starts first, so that cannot deadlock.

**The claim's creation time** is now at most the time of the fetch. A restore between two attempts then follows that time, which replaced a refresh of the topic's epochs before each retry.

**Cost.** `Runnable::run` claims one record at a time instead of a poll at once, so each record takes a commit's latency. That matters only for calls of a few milliseconds.

**Rebalances.** With the eager protocol, every member would wait for its slowest call. So the cooperative assignor is the default. Release 0.3's members offer it too.

`ChargeBenchmark` at 2,000 orders/s for 20 s, with 4 nodes, 8 consumers and the load on 3 cores of a busy machine. Each run charged all 80,000 orders once.

| Consumer | Charges/s | Until the checkout's commit, p50 / p99 ms | Until the end of the 200 ms charge |
|---|---|---|---|
| `KafkaConsumer`, which claims nothing | 1,999 | 19 / 40 | 232 / 279 |
| `AtMostOnceConsumer` | 2,005 | 39 / 88 | 292 / 499 |

These are single runs on saturated cores. The polling thread blocks for four round trips at each commit, and starts no call meanwhile; that is the first suspect for the p99.

After `kill -9` of one of two consumers at 150 orders/s, the other resumed in 6.8 s and reconciled 15 orders.
