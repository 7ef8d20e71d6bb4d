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
record always starts first, so that cannot deadlock. Release 0.5.0 [replaces this](../bugs/at-most-once/at-most-once-completions-exceed-metadata.md).

**The claim's creation time** is now at most the time of the fetch. A restore between two attempts then follows that time, which replaced a refresh of the topic's epochs before each retry.

**Cost.** `Runnable::run` claims one record at a time instead of a poll at once, so each record takes a commit's latency. That matters only for calls of a few milliseconds.

**Rebalances.** With the eager protocol, every member would wait for its slowest call. So the cooperative assignor is the default. Release 0.3's members offer it too.

`ChargeBenchmark` at 2,000 orders/s for 20 s, with 4 nodes, 8 consumers and the load on 3 cores of a busy machine. Each run charged all 80,000 orders once.

| Consumer | Charges/s | Until the checkout's commit, p50 / p99 ms | Until the end of the 200 ms charge |
|---|---|---|---|
| `KafkaConsumer`, which claims nothing | 1,999 | 19 / 40 | 232 / 279 |
| `AtMostOnceConsumer` | 2,005 | 39 / 88 | 292 / 499 |

These are single runs on saturated cores.

**Where the p99 went.** The benchmark now times each stage. Most of the excess preceded the fetch: the polling thread spent 18% of its time in the three round trips that store completions
(read the range, write it, commit the group's offset), and fetched nothing meanwhile. Neither the claim nor the order per key was a cause. So `RangeStore` has its own thread, and the group's offset commits asynchronously.
A consumer without a running task still waits for both, so programs with `Runnable::run` see no change. The read before the write stays, because it protects a successor's range.

Three alternating runs of each, in ms. Every order was charged once.

| Setup | Store | Charges/s | p99 until the commit | the fetch | the call | the end of the charge |
|---|---|---|---|---|---|---|
| 2,000/s, 4 nodes and the load on 3 cores | blocking | 2,001, 1,997, 2,008 | 64, 47, 116 | 92, 72, 175 | 114, 90, 206 | 319, 292, 410 |
| | background | 2,002, 2,000, 2,004 | 35, 29, 59 | 36, 29, 59 | 54, 47, 87 | 254, 248, 289 |
| 40,000/s, 9 nodes and the load on 32 vCPUs | blocking | 39,896, 40,031, 39,993 | 47, 32, 26 | 65, 49, 37 | 88, 68, 49 | 291, 270, 251 |
| | background | 39,992, 39,992, 39,992 | 26, 32, 23 | 29, 35, 27 | 44, 49, 39 | 246, 250, 240 |

The commit's own p99 varies with the host, which withheld the most CPU in the first blocking run. The step from the commit to the fetch shows the change alone: 11 to 18 ms before, and 3 to 5 ms after, at 40,000/s.
The load's process used 7.1 to 7.6 cores instead of 6.4 to 7.0, probably because it fetches more often.

**A wrong guess** was that a claim had to become cheaper. At 40,000/s it takes 6 ms at the median, no thread used over 55% of a core, and the blocking version met the target too. The 499 ms came from saturated cores.
The full rate was measured for only 10 s after a ramp of 20 s, and not on separate machines.

After `kill -9` of one of two consumers at 150 orders/s, the other resumed in 6.8 s and reconciled 15 orders.
