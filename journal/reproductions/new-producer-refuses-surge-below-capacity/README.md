# A new producer refuses a third of its calls on a cluster with spare capacity

**Promise:** L3 and L4 (only excess calls are refused), B11 (50 ms of jitter), and docs/client-guide.md, Overload: a surge is refused "while a node is saturated or commits have become slow".
**This is a regression of the client since 0.4.0.**

**Trigger:** messages take 0 to 50 ms, so a commit always takes about 280 ms. An application starts, as after a deployment, and at once makes 3,000 calls/s.
The cluster has just carried 5,000/s without a refusal. The script raises `max.in.flight.transactions` to 20,000, so that only the credit refuses calls.

**Cause, by reading (5b9496a9):** a first load is a surge, and `ProducerCredits.recordLatency` takes no sample of the unloaded latency during a surge, so that stays near 0.
`updateSurgeCreditNanos` then starts at 180 ms, below the path's latency, and the throughput cannot grow at first.
`isSaturated` takes that self-imposed reduction and a latency above 120 ms for saturation, without requiring a reduced grant. `AdmissionQueue.holdsSurge` then refuses.

**Expected:** all 18,000 calls commit.

| Client | Refusals as `OVERLOADED` |
|---|---|
| 0.5.0 | 6,507 and 6,616 |
| 0.5.0 without jitter (`CONTROL=1`) | 0 |
| 0.4.0 with jitter, on the same nodes (`CLIENT_HOME`) | 0 |

The refusals end after about 3 s. With Poisson arrivals, steps from 5/s to 2,000/s and from 30/s to 3,000/s also caused 1,400 to 2,200 refusals, and none with 0.4.0. Steps to 1,500/s caused none.
