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

## An adaptive limit

Little's law bounds only the mean, and only above 64 calls per producer. At twice the peak the commit p99 was 5 s. With
6,000 producers it admits 384,000 calls. One saturated broker, which a tenth of the calls need, never triggers it. And when a
quorum returned, no call was old, so the application's whole backlog was admitted at once.

| Option | Assessment |
|---|---|
| Fail a transaction at once if its broker is slow | Spares the other brokers, but only after serialization and with an abort in the log, and turns a paused broker into `UNKNOWN`. Not built |
| A target relative to the lowest response time | Would hold less than 400 ms, but the start of a storm looks the same. Not built |
| A limit on concurrent calls, driven by single requests' response times (`AdmissionWindow`) | **Chosen.** A request's timer restarts when its route changes, so an election adds nothing. Little's law stays for the case without responses |

In the simulator, with a scripted server and 200 calls/s offered (`CongestionTest`):

| Case | Before | With the limit |
|---|---|---|
| The shard serves 100 requests/s | 44 calls/s, because resends took the rest; mean 4.2 s, longest 5.7 s | 100 calls/s; mean 0.42 s, longest 0.55 s |
| A partition with a tenth of the calls serves 10/s | 198 calls/s end, the longest by its timeout at 9.1 s | 102 calls/s; longest 1.1 s |

The second row is the cost: one saturated broker throttles its producers' other transactions too.

One producer at 67 calls/s in a simulated storm, with a fault every 10 s, was refused equally often with and without the
limit: 33 of 15,000 calls with paused brokers, none with paused controllers, and 1,349 with every disk stalled for 2 s.

MEASURED

Three smaller changes were not measured by themselves:

- **Resends.** Each request that got `NOT_LEADER` or `OVERLOADED` was resent five times a second, or 3 million times for
  600,000 calls. The longest backoff now grows with the number of failing requests. A route change still resends at once.
- **Reconnects.** A client reopened each of its connections to a dead controller about three times a second. It now
  reopens only the subscription, unless that controller is a leader.
- **Refusals** precede serialization. One without a quorum takes no lock, and its message exists in advance: the first
  string concatenation of a call site is linked at run time, on the path of the first refusal.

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
