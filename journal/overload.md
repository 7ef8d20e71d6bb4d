# Overload

## Problem

With a ramp to 130,000/s on the compact setup, whose peak is about 85,000/s, nothing was refused. The only
limit was 1,000 transactions in flight per producer, or 600,000 in all, so latency grew to 6 s and throughput swung between
54,000 and 113,000/s. Writes were resent after 1 s, which added load. On separate machines an overloaded
cluster fell from 40,000 to 10,000–20,000/s and stayed there.

## Options

| Option | Assessment |
|---|---|
| Brokers refuse writes while their loop lags | The queue is in socket buffers, so a refusal still costs a receive and a send, and wastes the transaction's other writes. It misses a slow client or shard. Not built |
| Servers signal congestion, and clients adapt a window | Tells queueing from network delay, so it could hold a lower latency. It needs a message and tuning. Not built |
| The client refuses when its calls take more than 0.5 s | Under `storm` they take that long with idle servers, so the limit would spiral down. Not built |
| The client refuses when, by Little's law, its calls take more than 1.5 s (`CongestionDetector`) | **Chosen**, with resends after 2 s. It works wherever the bottleneck is, and refuses before any message is sent |

The cost is that an overloaded cluster answers in about 1.5 s, and that an outage of more than 1.5 s
causes retriable refusals. `docs/performance.md` has the result (T15).

**Bug:** a saturated client returned `UNKNOWN` after 10.05 to 10.55 s, because its calls ended at 9.5 s on
an event loop that lagged by more than the remaining 0.5 s. The default is now 9 s. A client with its own
loop also has a watchdog thread; one on a borrowed loop, as in `bench`, does not.

## Resolutions behind a backlog of commits

The independent check saw key resolutions take 10.2 s after an outage. A shard started every commit on
arrival, up to 200,000, and its store and log are FIFO queues. A key resolution waited for all their key
reads. So did the resolution or status of a transaction whose own commit was among them.

| Option | Assessment |
|---|---|
| A priority lane in `ShardStore` | A read must see the writes queued before it, and `KeyManager`'s overlay depends on the order of the batches. It also leaves the log's queue. Not built |
| A lower limit of pending commits | Each refused commit is resent, which costs more than holding it. Not built |
| Commits wait in front of both queues (`CommitQueue`) | **Chosen.** A queued request equals one that is still in the network, so no invariant changes |

Without the queue, both cases of `CommitBacklogTest` get their answer after 100,000 commits.
The limits are fractions of `maxPendingRequests`, so the simulator's seeds with 128 exercise the queue.
